# The encoding of a part

## Problem

Each effect had its whole resource name, its text and 20 fixed bytes. The 4.5 parts of a port decision took
3,552 bytes, against a budget of 2,700 for the whole decision. Every byte is sent to 7 replicas, hashed, stored
provisionally and logged, and a winner's bytes are stored and delivered again.

## Options

Only the last was built.

| option | objection |
| --- | --- |
| Numeric resource ids | Needs a replicated dictionary, and a certificate would no longer name its effects by itself. |
| Varints, and deltas from the previous effect | The smallest, but each varint is a branch that the processor cannot predict, and an effect cannot be read without its predecessors. |
| Compress frames | Saves only the wire, and costs CPU on both sides. |
| **A string table, and operands with their widths in the header** | An operand is one 8-byte load and a shift. A zone or holder is stored once. |

## Result

With the driver of `engine-state.md`, at 50,000 decisions/s, one run each:

| | bytes of parts | bytes written to the store |
| --- | --- | --- |
| before | 3,552 | 2,604 |
| after | 1,882 | 2,400 |

By itself it did not make the engine faster. In three simultaneous pairs, speculation went from 31.3, 30.2 and 31.2 us to 33.4,
34.5 and 30.3, with a name comparison that was still in two pieces. The gain is in everything around the engine.

## Traps

- A reference lets 8 bytes stand for 1 KiB of text. The size limit therefore counts the expanded effects.
- A history record encodes a subset of a part's effects again. With the first limit, of 20 bytes an effect, a part whose
  strings overlap in the table could have had a subset that no longer fitted, and the engine would have thrown. An effect now
  counts 28 bytes, which covers its longest encoding.
- A name could be split at another slash, which would give one resource two hashes. The engine refuses that.

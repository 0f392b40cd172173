# One result in every verifier and JSON parser

**Problem.** A signature whose R is the identity point was valid in Java and Node.js 20, and invalid in Node.js 26. Running 12 new
vectors through the verifiers of release 0.1.0 showed three more disagreements:

| vector | Java | Node.js 20 | Node.js 26 |
| --- | --- | --- | --- |
| the identity as R | valid | valid | invalid |
| unknown fixed-width and group fields in the proof | valid | invalid | invalid |
| a timestamp above 2^53 | valid | invalid | invalid |
| a character outside Base64 | invalid | valid | valid |

All three rejected the six other malformed signatures: R of order 2 or with such a component, two other encodings of the identity, and a wrong or unreduced S.

**Choice.** Rejecting the identity everywhere takes one line in each verifier, but one faulty signer would then void saved certificates and stop logs from opening.
So Java's result is the specification. The Node.js example evaluates that one case with its own curve arithmetic, and follows protobuf's parsing rules.
A leader counts no such vote. A faulty leader can still add its own, which is why the verifiers must agree as well.

**64-bit integers.** `JSON.parse` rounds a balance above 2^53.

| option | result |
| --- | --- |
| Always strings | Breaks every existing program. |
| Strings above 2^53 only | Breaks Python and Java programs, which read the number exactly, and only on rare data. |
| A request header | Does not reach files or the command line. |
| A `_exact` string beside every integer | Doubles the numbers in a page of leases. |
| A `_exact` string only beside a value above 2^53 | Chosen. One generator decorator covers every field, and the parser accepts the pair back after JavaScript has rounded the number. |

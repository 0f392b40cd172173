# Reason codes in signed results

## Problem

Refusals and releases held English text, and receipts sign them. Rewording a message needed a rules version. Protobuf's exception text had a path
into results, so a library update could have made replicas diverge. The client matched two texts: an expiry above the cap, and an unknown terminal.

## Options

Only the last was built. None was timed, since a successful commit creates no reason.

| option | judgement |
| --- | --- |
| One message type for each reason | The compiler checks the fields, but it needs over 150 types and a formatter branch for each. |
| A few coarse codes | Users would lose the resource, index or limit that today's messages name. Rules 1 to 3 would need their own texts. |
| One enum, whose option `(template)` has the text and declares the typed fields | Chosen. Each text stands once, and serves both the replay of old blocks and users. |

The compiler does not check a call's values against the template. So `Reason` prints `?` for a missing value instead of throwing, and the simulator's
invariant `REASON_CODES` reports it. All 943 histories of the 0.2.0 corpus replay unchanged.

## What still has text

- A server's own refusal, which is not signed. Clients count those by `ErrorCode`.
- A release from before the switch that a later result repeats. It is stored input, so it is deterministic, and removing the text would lose the cause.
- Version 3 groups. `ExpiryCorrections` and `MissingTerminals` match text only if there is no code. The second was first written for codes alone,
  but it runs before a restored group has ordered the switch.

A template that rules 1 to 3 use cannot be reworded while those rules replay.

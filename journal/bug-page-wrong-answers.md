# The status page gave wrong answers about a decision

**Found by** a model-run tester, in a browser.

| how it showed | cause | fix |
| --- | --- | --- |
| After a zone move, a commit of group 0 read "in epoch 7 of group 1". | The page paired the outcome's epoch with the signing group. | The outcome's JSON has `recording_group`, also in `decision show`. It stands beside the certificate, because 0.3.0 rejects a certificate's JSON with a field that it does not know. |
| A `metrics` token hid the form for good. | Only a 401 dropped a token. | A 403 for the status drops it too. |
| A compensated decision looked live. | The page never read the compensation. | It does, and says so if that read fails. |
| A forgotten decision read `UNDECIDED`, with "no outcome yet". | A lookup by name cannot tell a new name from a pruned one. | The page says `NO RECORD`, and the explanation names both causes. |
| A typing error read "the outcome is unknown". | One text served all errors. | A refusal is called a refusal. |
| A direct commit was said to be no launch of this gateway. | Only launch requests are logged, since a direct commit must not pay for that. | The text says what is listed. |
| `/status/` was a raw 401. | It had no route. | It redirects. |

**Tests.** `status-page.test.js`.

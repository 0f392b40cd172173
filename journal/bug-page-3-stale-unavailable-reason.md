# A participant's outage stayed in a decision's explanation

Found by a model-run tester of the status page, in a browser. `UNAVAILABLE` remained beside two healthy groups.

**Cause.** The page stopped its lookup at the first certificate.

**Fix.** The gateway says whether an explanation is final, and the page repeats the lookup until then.

**Test.** "repeats a lookup until every participant has answered" in `status-page.test.js`.

**Cost.** None.

# A recent launch with an implicit date read as undecided

Found by a model-run tester of the status page, in a browser. Its link said "Nothing is recorded" for a name that had committed
the day before.

**Cause.** The link looked up the launch's date as an explicit one.

**Fix.** A recent launch has `is_date_implicit`, and its link then asks for `today`.

**Test.** "looks a recent launch up with its implicit date" in `status-page.test.js`.

**Cost.** None.

# A compact date in a query was read as seconds

Found by a model-run tester of clients. `from=20300131` showed a leased berth as free. A `date` given as a decimal string of
seconds was refused.

**Cause.** Queries and command-line arguments turned digits into a JSON number, and only strings were tested for a compact date.

**Fix.** Times and dates stay strings until `EffectJson.parseIsoTime`, and `parseDate` passes digits to it.

**Test.** `GatewayHttpTest.reportsBadInputAsAProblem` and `GatewayIT.pagesFreeWindowsAndRefusesToReadAMisspelledResource`.

**Cost.** A query for a time whose seconds look like a date, all of them in 1970 or after 8300, needs the ISO 8601 form.

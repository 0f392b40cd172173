# A retry without a date stayed unknown after its winner was lost

- **Found by** a model-run tester, on real processes.
- **How it showed:** only the decision's compensation had survived a restore. Each retry with an implicit date ended as `UNKNOWN`, and one with the date failed with `EFFECTS_LOST`.
- **Cause:** on the same date, the client read the outcome after the refusal, and took the second `EFFECTS_LOST` for a temporary failure. On another date, the home redirected it to an outcome that does not exist.
- **Fix:** that refusal of the read is final, and the home refuses instead of redirecting.
- **Test:** `LostOutcomeScenarioTest`.

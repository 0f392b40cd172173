# A zone with a long name could not be moved

- **Found by** a model-run tester, on real processes.
- **How it showed:** `zone move` of a zone with 105 bytes waited for 60 s, and then said that the healthy group had 0 active replicas.
- **Cause:** the preflight names the zone in a status request. That field allows 128 bytes, but the whole frame only 64, so the sender dropped it.
- **Fix:** the frame may have 256 bytes. Only that request exceeds 64, and its encoding is the same, so the limit does not wait for protocol version 5. A replica of 0.3.0 still refuses it.
- **Test:** `ZoneMovePreflightTest.fitsTheLongestSelectorIntoAStatusFrame`.

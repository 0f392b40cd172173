# `fenceline check` reported a repaired part as unapplied

- **How it showed:** after a restore and a successful repair, the check failed P1 with "which group=0 has not applied in full".
- **Cause:** it matched committed and applied parts by their decision, and a repair has its own.
- **Fix:** `RepairCheck` pairs each mark of a missing part in the stream with the commit of its repair, and counts the part as applied. The repair's own part is matched like any other,
  so a lost repair is still reported, and a part beside its repair counts twice. The summaries of shards need no new field.
- **Cost:** to compare a repair with the history, the check keeps two digest prefixes for each winner's part, and hashes a part with commands twice.
- **Test:** `RepairedPartTest`, and `RestoreIT`, which had expected its two repaired parts among the violations.

/*
 * The names that a zone move gives its target. A decision whose home stays in the source writes the
 * zone at any time before the seal. The source can then lose it in a restore, also after a restore
 * of the target, and its planner retries it. The command may stop between any two steps.
 *
 * The property: the zone gets the decision's effect at most once.
 *
 * Broken variants: NAMES_AFTER_SEAL, PAGES_WITHOUT_NAMES, FINISH_BEFORE_EXPORT, TARGET_SKIPS_NAMES.
 */

bool is_decided, is_exporting, is_sealed, is_source_restored;
bool is_name_in_pages, is_name_in_target, has_commit_names;
byte effect_count;

#ifdef NAMES_AFTER_SEAL
#define MAY_FINISH is_sealed
#define MAY_SEAL is_exporting
#elif defined(FINISH_BEFORE_EXPORT)
#define MAY_FINISH true
#define MAY_SEAL (is_exporting && has_commit_names)
#else
#define MAY_FINISH is_exporting
#define MAY_SEAL (is_exporting && has_commit_names)
#endif

active proctype cluster() {
end:
  do
  :: atomic { !is_decided ->
       is_decided = true; effect_count++;
#ifndef PAGES_WITHOUT_NAMES
       is_name_in_pages = is_exporting && !is_sealed;
#endif
       assert(effect_count == 1);
       /* The target serves the zone, so no later restore of the source loses this commit's name. */
       if
       :: is_sealed -> break
       :: else
       fi }

  /* The command. The seal needs the digest of every page. */
  :: atomic { !is_source_restored -> is_exporting = true }
  :: atomic { !is_source_restored && !has_commit_names && MAY_FINISH ->
       has_commit_names = true; is_name_in_target = is_decided }
  :: atomic { !is_source_restored && !is_sealed && MAY_SEAL -> is_sealed = true }

  /* A restore of the target imports the pages again, and reads the source's blocks. */
  :: atomic { is_sealed && !is_source_restored ->
#ifdef TARGET_SKIPS_NAMES
       is_name_in_target = false
#else
       is_name_in_target = is_decided
#endif
     }

  /* A restore of the source. Without a seal, the zone's effects are lost with it. */
  :: atomic { !is_source_restored && is_decided ->
       is_source_restored = true;
       is_decided = is_name_in_target || (is_sealed && is_name_in_pages);
       effect_count = (is_sealed -> effect_count : 0) }
  od
}

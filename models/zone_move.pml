/*
 * One move of a zone from a source to a target, at the level of certified blocks. The zone holds one
 * decision, which may commit in either group, with one of two branches. A parallel attempt can bind
 * it in the source, and its votes then commit it without the source. A leader may order any request
 * that was ever sent, at any later time, which also covers a command that is killed and repeated.
 * One of the groups may be restored to its state before the move. Its shard's record then has the blocks
 * up to any point from its last acknowledgement on.
 *
 * The properties: at most one group serves the zone, the decision has one winner unless a restore has
 * lost it in every source, a consumer gets the source's change before any of the target's, and a
 * completed move can always be activated.
 *
 * Broken variants: SEAL_WHILE_BOUND, SEAL_WITHOUT_DIGEST, SEAL_BEFORE_ACKNOWLEDGEMENT,
 * ACTIVATE_WITHOUT_SEAL, UNORDERED_CANCELLATION, END_BEFORE_FENCE, SOURCE_IGNORES_END,
 * TARGET_SKIPS_IMPORT, PURGE_WITHOUT_BACKUP.
 */

mtype = { OPEN, COMPLETED, CANCELLED };

mtype log_state = OPEN;

/* An outcome is 0 while undecided, and otherwise the winning branch. */
byte source_outcome, target_outcome, returned_outcome;
byte bound_branch;

/* The source's pages hold `source_outcome`; `imported_outcome` is what the target has of them. */
bool has_pages = true, has_import;
byte imported_outcome, sealed_outcome;

/* The digest in a seal request that some command has sent, plus 1, as a bit mask. */
byte seal_requests;

bool is_sealed, is_cancelled, is_active, is_source_suspended, is_target_suspended;
bool has_seal_certificate, is_seal_void, is_source_restored, is_target_restored;

/* The shards' records, and the target's last backup. */
byte source_record, target_record;
bool is_activation_recorded, has_target_backup;

#ifdef SOURCE_IGNORES_END
#define IS_SOURCE_SEALED (is_sealed && log_state != CANCELLED)
#else
#define IS_SOURCE_SEALED (log_state == COMPLETED || (is_sealed && log_state == OPEN))
#endif

#ifdef UNORDERED_CANCELLATION
/* A running source applies the end later than it may order a withheld seal. */
#define MAY_SEAL (!is_sealed && !is_cancelled && !is_source_restored)
#else
#define MAY_SEAL (!is_sealed && !is_cancelled && log_state == OPEN)
#endif

#ifdef SEAL_WHILE_BOUND
#define IS_SETTLED true
#else
#define IS_SETTLED (bound_branch == 0)
#endif

#ifdef SEAL_WITHOUT_DIGEST
#define HAS_DIGEST (seal_requests != 0)
#else
#define HAS_DIGEST (seal_requests & (1 << source_outcome))
#endif

#ifdef SEAL_BEFORE_ACKNOWLEDGEMENT
#define IS_ACKNOWLEDGED true
#else
#define IS_ACKNOWLEDGED (source_record == source_outcome)
#endif

#ifdef ACTIVATE_WITHOUT_SEAL
#define MAY_ACTIVATE has_import
#elif defined(SEAL_WITHOUT_DIGEST)
#define MAY_ACTIVATE (has_import && has_seal_certificate && !is_seal_void)
#else
#define MAY_ACTIVATE (has_import && imported_outcome == sealed_outcome && \
  (log_state == COMPLETED || (has_seal_certificate && !is_seal_void)))
#endif

#ifdef END_BEFORE_FENCE
#define IS_FENCED true
#else
#define IS_FENCED (!is_source_suspended || is_seal_void)
#endif

#define SOURCE_SERVES (!is_source_suspended && !IS_SOURCE_SEALED)
#define TARGET_SERVES (!is_target_suspended && is_active)

inline return_outcome(outcome) {
  assert(returned_outcome == 0 || returned_outcome == outcome);
  returned_outcome = outcome
}

inline draw_branch() {
  if
  :: branch = 1
  :: branch = 2
  fi
}

active proctype cluster() {
  byte branch;
end:
  do
  /* Planners. A freeze only disables these steps for a time, so it needs no state here. */
  :: atomic { SOURCE_SERVES && source_outcome == 0 && bound_branch == 0 ->
       draw_branch();
       if
       :: source_outcome = branch; return_outcome(branch)
       :: bound_branch = branch
       fi;
       branch = 0 }
  :: atomic { bound_branch != 0 -> return_outcome(bound_branch) }
  :: atomic { bound_branch != 0 -> source_outcome = bound_branch; bound_branch = 0 }
  :: atomic { TARGET_SERVES ->
       assert(is_source_restored || source_record == source_outcome);
       draw_branch();
       target_outcome = (target_outcome == 0 -> branch : target_outcome);
       return_outcome(target_outcome);
       branch = 0 }

  /* Consumers. */
  :: atomic { !is_source_suspended -> source_record = source_outcome }
  :: atomic { !is_target_suspended -> target_record = target_outcome; is_activation_recorded = is_active }

  /* The command. */
  :: atomic { has_pages && !is_active && !is_source_suspended && log_state != CANCELLED ->
       has_import = true; imported_outcome = source_outcome }
  :: atomic { has_import -> seal_requests = seal_requests | (1 << imported_outcome) }
  :: atomic { !is_source_suspended && MAY_SEAL && IS_SETTLED && HAS_DIGEST && IS_ACKNOWLEDGED ->
       is_sealed = true; has_seal_certificate = true; sealed_outcome = source_outcome }
  :: atomic { !is_active && !is_target_suspended && MAY_ACTIVATE ->
       is_active = true; target_outcome = imported_outcome }
  :: atomic { !is_sealed && !is_source_suspended -> is_cancelled = true }
  :: atomic { log_state == OPEN && is_cancelled -> log_state = CANCELLED }
  :: atomic { log_state == OPEN && is_active && is_activation_recorded -> log_state = COMPLETED }
  :: atomic { TARGET_SERVES -> has_target_backup = true }
#ifdef PURGE_WITHOUT_BACKUP
  :: atomic { log_state == COMPLETED -> has_pages = false }
#else
  :: atomic { log_state == COMPLETED && has_target_backup -> has_pages = false }
#endif

  /* Restores. An outcome that no source has is lost, and may get another winner. */
  :: atomic { !is_source_restored && !is_target_restored ->
       is_source_restored = true; is_source_suspended = true; is_sealed = false; is_cancelled = false;
       has_pages = false; bound_branch = 0; source_outcome = source_record;
       returned_outcome = (is_active -> returned_outcome : source_record) }
  :: atomic { !is_target_restored && !is_source_restored && !has_target_backup ->
       is_target_restored = true; is_target_suspended = true; is_active = false; has_import = false;
       target_outcome = 0;
       returned_outcome = (source_outcome != 0 || bound_branch != 0 -> returned_outcome : target_record) }

  /* The acceptance. */
  :: atomic { is_source_suspended -> is_seal_void = true }
  :: atomic { (is_source_suspended || is_target_suspended) && log_state == OPEN && IS_FENCED ->
       if
       :: is_active || is_activation_recorded || is_sealed -> log_state = COMPLETED
       :: else ->
#ifndef UNORDERED_CANCELLATION
          is_cancelled = true;
#endif
          log_state = CANCELLED
       fi }
  :: atomic { is_source_suspended && log_state != OPEN && IS_FENCED -> is_source_suspended = false }
  :: atomic { is_target_suspended && log_state != OPEN ->
       if
       :: log_state == COMPLETED ->
#ifdef TARGET_SKIPS_IMPORT
          is_active = true; target_outcome = 0
#else
          /* The pages come from the shard's record, or else from the source. */
          assert(is_activation_recorded || has_pages);
          is_active = true; target_outcome = (is_activation_recorded -> target_record : source_outcome)
#endif
       :: else
       fi;
       is_target_suspended = false }

  :: assert(!(SOURCE_SERVES && TARGET_SERVES))
  od
}

/*
 * One group that holds a lease of decision A, which decision B has released. The compensations of A
 * and B have other homes, so each is reserved here and then commits or is released at any later time.
 * Their clients plan from stale reads, so any plan can arrive at any time.
 *
 * The property: once A's compensation has committed, A's lease is not held.
 *
 * Broken variants: IGNORE_VOID, VOID_WHILE_HELD, SHARED_RESERVATION.
 */

mtype = { NONE, RELEASE, VOID, RESTORE };

bool is_held, is_voided, is_a_compensated, is_b_compensated;
mtype reserved_by_a = NONE, reserved_by_b = NONE;

#ifdef IGNORE_VOID
#define MAY_RESTORE (!is_held)
#else
#define MAY_RESTORE (!is_held && !is_voided)
#endif

#ifdef VOID_WHILE_HELD
#define MAY_VOID true
#else
#define MAY_VOID (!is_held)
#endif

#ifdef SHARED_RESERVATION
#define IS_UNRESERVED true
#else
#define IS_UNRESERVED (reserved_by_a == NONE && reserved_by_b == NONE)
#endif

active proctype group() {
end:
  do
  :: atomic { !is_a_compensated && reserved_by_a == NONE && is_held -> reserved_by_a = RELEASE }
  :: atomic { !is_a_compensated && reserved_by_a == NONE && IS_UNRESERVED && MAY_VOID -> reserved_by_a = VOID }
  :: atomic { !is_b_compensated && reserved_by_b == NONE && IS_UNRESERVED && MAY_RESTORE -> reserved_by_b = RESTORE }
  :: atomic { reserved_by_a != NONE -> reserved_by_a = NONE }
  :: atomic { reserved_by_b != NONE -> reserved_by_b = NONE }
  :: atomic { reserved_by_a == RELEASE -> is_held = false; is_a_compensated = true; reserved_by_a = NONE }
  :: atomic { reserved_by_a == VOID -> is_voided = true; is_a_compensated = true; reserved_by_a = NONE }
  :: atomic { reserved_by_b == RESTORE -> is_held = true; is_b_compensated = true; reserved_by_b = NONE }
  :: assert(!(is_a_compensated && is_held))
  od
}

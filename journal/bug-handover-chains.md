# A return of the leadership became a chain of handovers

**Found** in a rehearsal of the scale run on 100 machines. After a site's return, two groups went through four leaders each within 12 s, and 204 decisions failed. Nothing else failed up to twice the load, outside the step without a quorum.

**Cause.** A leader handed over when *it* preferred a lower index. Backoffs are not stored, and members classify the same failure differently, so its followers often preferred another.
Without 5 equal suspects the group fell back to the very next index: a shared host, or a dead one. That leader tried again 5 s later. Without any restart, the same difference moved a leader from its own host to a shared one.

**Fix.** Each status names the member that its sender would choose, and a leader starts a return only when 4 peers name its own choice. Two liars can delay a return while an honest member disagrees, or fake the agreement; the older penalty for a failed return still bounds that.
A leader that declines still leaves at once. The rule needs protocol version 5.

**Test.** `LeaderChoiceTests.startsNoReturnToAMemberThatOnlyItsFollowersHaveInBackoff`.

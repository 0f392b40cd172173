# Two liars in one group blocked every membership change

Found by a model-run review of the code. A command needed the lock of 5 replicas in each group in which 5 answered. With one replica
down, 2 that answered without granting it blocked all changes, in healthy groups too, and the error blamed another directory.

**Cause.** A refusal needs no proof, but counted as a rival command.

**Fix.** Only 3 refusals in a group, of which one is honest, prove a rival. A group with fewer and without 5 grants counts as not
answering, which its liars could already cause by silence. The command still needs 5 grants in one group.

**Test.** `MembershipLockTest`.

**Cost.** None. If no group has 5 honest replicas that answer, their liars can still block changes, as they can block commits.

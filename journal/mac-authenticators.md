# MAC authenticators

## Problem

With 4 groups, signatures and proofs took 36% of the replicas' CPU time in 0.1.0, more than half of it for other groups' proofs. Every one of a
group's 7 replicas verified the same signatures, at 31 to 47 us each. Counters in the keyring showed 17.4 verifications for each block at a
follower, with 2 groups at 600 decisions/s.

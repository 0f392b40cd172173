# Memory that faulty peers can claim

Reading each queue for its unit showed three that counted blocks, each of up to 4 MiB. The sizes are computed from the limits.

| holder | before | now |
| --- | --- | --- |
| accepted blocks that never commit | 32 blocks, 128 MiB | 8 MiB and one block |
| proposals without a parent | 32 MiB, and the parts of up to 32 of them | 12 MiB with parts |
| fetched blocks whose source omits the commit proofs | 1,024 blocks, 4 GiB | 12 MiB and one page |

The last one was the hard one, because an honest chain can have a long uncommitted tail: each failed epoch adds its first block.

| rule above the limit | outcome, on paper |
| --- | --- |
| Refuse every page without a commit proof | A replica that the quorum needs could never fetch such a tail. |
| Accept it once 3 peers have sent one | One honest peer may be the only holder of the highest certificate. |
| Accept it unless peers' statuses show a later commit | Statuses are a second old, and a liar sends many pages in a second. |
| Ask all peers, and accept it once 4 have no page that commits | Chosen. Four honest peers always answer, and one of any 4 voted for the missing commit. |

A parsed batch takes up to 14 times its serialized size. Charging that factor to the window would leave room for only about 2 full
blocks, which is less than the pipeline holds. So consensus counts serialized bytes, and the replica keeps parsed batches for the newest 2 MiB of
payloads only. It parses an older block again when it executes.

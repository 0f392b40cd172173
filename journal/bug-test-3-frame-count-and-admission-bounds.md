# Two tests had been weakened

Found by a review of the history. `GeneratedFrameTest` had fallen from 2,500 to 1,500 frames, and `AdmissionWindowTest` had lost
four bounds.

**Frames.** The count is 2,500 again, and all 6 roles pass unchanged.

**Bounds that check a promise**, judged by someone who had not relaxed them. No call may be refused later than 1 s after an
outage: the window already met that. Two clients at 1 and 9 times the capacity must get shares within 0.8 to 1.25 after 20 s: the
ratio was 1.36, because the growth of the allowance was nearly proportional to the share. It is now 14 calls plus 0.65 for each
answer, instead of 8 plus 0.7, and the ratio is 1.21, and 1.14 after a minute. The test checks every interval of 10 s.

**Bounds on speed, which stay missed.** In the test's queueing model, goodput in overload is at least 0.91 of the capacity,
against the first bound of 0.98. A cold start uses 0.76 of a group's launch limit in its first 10 s (0.66 before), against 0.90.

**Cost.** None in the model. The effect on a real overloaded group was not measured by itself.

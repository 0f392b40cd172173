# Release 0.4.0 on 500 machines

## Questions

These were written before the run. On 100 machines the hot group has 4 coordinators and 19 partners, and [0.3.0 collapsed](where-the-time-goes.md#where-it-breaks) only with many more.

1. Is anything refused up to twice the load, outside the step without a quorum? Is any leader deposed without a fault or a stalled host?
2. Does the hot account's group keep its leader with 20 coordinators, and do the other groups stay within 25%?
3. What is p99 under the faults, beside that of 0.3.0 on the same hosts? How busy is a leader's host?
4. How long do a site's loss and return, a burst and a quorum's return take to end?
5. Do the promises hold for every decision?

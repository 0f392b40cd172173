# An unreachable client held the response budget for 104 s

Found by a model-run tester of the gateway. The documented limit is 50 s.

**Cause.** `ResponseMonitor` took the time of the last data sent for progress, and a retransmission renews it. Retransmissions are under 50 s apart until about 52 s after the loss.

**Fix.** Progress needs both recent data and a recent acknowledgement. Ignoring samples during a retransmission would also have ignored a steady reader on a lossy link.

**Test.** `HttpServerTest.countsNoRetransmissionToAnUnreachableReaderAsProgress`. Its client drops packets with `IP_MINTTL`, which needs no privilege.
On real processes, 4 such clients and a slow reader filled the budget with pages of 12 MB. Another client got the page after 51 s, and after 105 s before the fix.

**Cost.** None.

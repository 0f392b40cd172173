# Work of a gateway that no budget counted

**Found by** a model's code review, and by model-run testers.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| 500 new TLS connections delayed a commit by 1.6 s. | Handshakes ran on the thread of the commits. | A loop of its own runs them, and then passes the connection on. An executor for the delegated tasks would have left the records and the engine's creation on that thread. | `HttpServerTest.completesAHandshakeWhileTheRequestThreadIsBusy` |
| 3,000 watches from `now` doubled the time of commits while a group was down. | Each polled that group. | A group has one barrier at a time, and later callers share the next. | `MembershipBarrierTest` |
| 300 command waits delayed a commit by 15 s, in one run. | Each polled up to 100 times a second, also after its client had gone. | All waits share 500 polls a second, and end with their caller. | `CommandWaitsTest` |
| A body of 2 MiB of `{},` allocated 98 MB on the thread of the commits. The new fuzzer found it. | Only its bytes were limited. | A body has at most 200,000 tokens. | `ParserFuzzTest` |
| Readers that stalled on over 1 GiB made every large body get 429 for 50 s. | The budgets had no share for each token. | The token that holds the most loses a transfer. | `HttpServerTest.takesSpaceFromTheTokenThatHoldsTheMost` |
| An overloaded gateway refused the abort of its own launch. | The route used `client.abort`, which is admitted like a new decision. | It aborts through the launch. | `DecisionRoutesTest.abortsALaunchWithoutAnotherAdmission` |

The delay of 15 s did not repeat. Beside 300 waits for one blocked command, the slowest commit took 79 ms on 0.3.0, and beside 2,000 it took 131 ms.
With a first limit of 100 polls a second, it took 55 and 36 ms. Each is one run on a busy machine. That limit made each of 300 waits up to 3 s late for no measured gain, so it was raised.

# Refused commits exhausted the gateway's heap

Found by a model-run tester of clients. With groups on a low disk, the gateway ended with `OutOfMemoryError` after about 34,000
refused decisions.

**Cause.** A launch whose commit ended without an outcome stayed in `LaunchRegistry` for 2 minutes, and had already returned its
permit.

**Fix.** Launches and added branches count against a quarter of the heap, by the size of their requests. Past that, launches whose
commit has ended are dropped, oldest first, and then new ones get 429.

**Test.** `LaunchRegistryTest`.

**Cost.** With the default heap, a gateway keeps 192 MiB of launch requests; more needs a larger heap. The retry of a dropped
launch gets `NOT_LAUNCHED`.

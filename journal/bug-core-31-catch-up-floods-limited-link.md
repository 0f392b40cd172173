# Catch-up over a limited link downloaded each page many times

Found by a model-run tester of agreement. A replica behind 10 Mbit/s had missed 28 MB of blocks, and the group needed it. After 100 s it had received 126 MB,
and nothing had committed.

**Cause.** A page of 2 MiB outlasted the fetch timeout. The replica then asked every other peer for the same page, and each again after every timeout.
The copies shared the link, so every later request timed out too.

**Fix.** A connection is ordered, so a source is asked again only after a later message from it. Late pages from 3 sources, of which one is honest,
raise the timeout to twice the fastest of them, and each prompt page halves it. A source whose page was late but intact is waited for again.
Snapshots and the backfill were left alone: they keep at most 2 requests open at a source, and the tester measured 183 MB for a snapshot of 147 MB.

**Test.** `LimitedBandwidthTests.fetchesMostPagesOnce` times out without the fix. In the tester's script the group commits after 36 s, with 43 MB received.

**Cost.** The first page is still fetched from every source. After a slow catch-up, a source that stops answering is replaced later, until a few prompt pages have arrived.

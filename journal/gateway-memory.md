# Bounding the gateway's memory

**Problem.** A search for free windows over 3 million leases ran the gateway out of memory. Netty's aggregator buffered a body before the token was
checked, so 245 uploads held 1 GiB. It also wrote its 413 ahead of an earlier pipelined response.

**Bodies.** A handler in front of the aggregator would have fixed the token, but not the order or the total. The connection now decodes one request at a time,
routes its head, and buffers only an accepted body. All bodies share one budget, unread responses included.

- The first 32 KiB of a body are not counted. Otherwise 16 slow uploads would refuse every commit.
- A declared length is reserved at once. Charging bytes as they arrive lets many partial bodies fill the budget with none complete.
- A refused body is read and discarded. Closing with unread input can reset the connection, and a client that writes before it reads then misses the 401.
- A POST whose response does not fit loses its connection, because 429 promises that nothing was committed.

**Free windows.** A limit on gaps alone bounds nothing when every gap is too short, so a page also ends after 100,000 leases. Its cursor is the end of a
lease, so no gap is split. The default page has 10,000 gaps instead of 1,000, because programs that predate the cursor ignore it.
The Java call without a limit fails instead of returning part of the list.

**Measured** on a busy machine, with one group on 3 shared cores and default heaps. 3,000,064 gaps arrived in 301 pages and 16 s, each exactly once.
Of 245 incomplete uploads of 4 MiB without the token, all got 401. With the token, 229 got 429 and 16 got 408. A small commit succeeded during both.

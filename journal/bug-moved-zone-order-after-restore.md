# A stream reordered a moved zone's versions after a restore

Found by a model-run tester. After the source of a move was restored from an earlier backup, `/v1/effects` delivered a resource's versions as 1 to 5, 11 to 15, 6 to 10.

The stream holds the target's blocks until the source's position is at or after the seal. A restored history has a later epoch than any seal, so its first block
counted as after it, although the lost commits were still to be repeated.

The stream now also waits while the source's last block is suspended. `MovedZoneStreamsTest` covers the rule.
A stream that reconnects with a position among those suspended blocks does not know of the suspension until it has read the source's next block.

# A resource that spans pages was listed twice

**Found** by a model-run tester.

**Symptom.** The Python client returned a resource with 92,160 leases as two items, each of which looked whole. A dictionary by name kept the last, so 90,000 booked windows looked free. The command line printed both items too.

**Cause.** Pages follow the store's order, which sorts by length first, but each page is sorted by name. The client joined only the last item of a page with the first of the next, and the command line joined nothing.

**Fix.** Both sort the items of all pages by name, and merge equal names.

**Tests.** `test_joins_a_split_resource_that_is_not_at_the_end_of_its_page` and `SnapshotQueryTest`.

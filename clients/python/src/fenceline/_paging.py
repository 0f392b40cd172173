"""Joins the pages of a snapshot."""

from collections.abc import Callable

from fenceline._transport import JsonObject, convert_json
from fenceline.errors import FencelineError
from fenceline.resources import Item, Snapshot

PageReader = Callable[[JsonObject], JsonObject]

MAX_RESTART_COUNT = 2


def read_snapshot(read_page: PageReader, list_name: str, item_type: type[Item]) -> Snapshot[Item]:
    """Starts again if the snapshot expires. read_page adds its argument to the request."""
    for _ in range(MAX_RESTART_COUNT):
        try:
            return _join_pages(read_page, list_name, item_type)
        except FencelineError as error:
            if error.code != "SNAPSHOT_EXPIRED":
                raise
    return _join_pages(read_page, list_name, item_type)


def _join_pages(read_page: PageReader, list_name: str, item_type: type[Item]) -> Snapshot[Item]:
    page = read_page({})
    items: list[JsonObject] = page[list_name]
    while page["next_page_token"]:
        page = read_page({"page_token": page["next_page_token"]})
        items += page[list_name]
    # Only each page is sorted by name.
    items.sort(key=lambda item: item["resource"])
    if list_name == "resources":
        items = _merge_resources(items)
    converted = [convert_json(item, item_type) for item in items]
    return Snapshot(converted, page["snapshot_timestamp"], page["cursor"])


def _merge_resources(sorted_items: list[JsonObject]) -> list[JsonObject]:
    """A resource with many leases has an item on each of several pages."""
    merged: list[JsonObject] = []
    for item in sorted_items:
        if merged and merged[-1]["resource"] == item["resource"]:
            for name in item.keys() & {"leases", "windows"}:
                merged[-1][name] += item[name]
        else:
            merged.append(item)
    return merged

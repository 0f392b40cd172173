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
        new_items = page[list_name]
        # A resource with many leases continues on the next page.
        is_comparable = list_name == "resources" and items and new_items
        if is_comparable and items[-1]["resource"] == new_items[0]["resource"]:
            rest = new_items.pop(0)
            for name in rest.keys() & {"leases", "windows"}:
                items[-1][name] += rest[name]
        items += new_items
    converted = [convert_json(item, item_type) for item in items]
    return Snapshot(converted, page["snapshot_timestamp"], page["cursor"])

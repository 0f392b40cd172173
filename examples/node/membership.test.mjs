import assert from "node:assert/strict";
import { test } from "node:test";
import { listHomeGroups } from "./membership.mjs";

/** Encodes a `SignedChange` whose change has `body` in `field`, from 16 to 31. */
const encodeChange = (/** @type {number} */ field, /** @type {number[]} */ body) => {
  const change = [(field << 3) | 2, 1, body.length, ...body];
  return { bytes: Buffer.of(0x0a, change.length, ...change).toString("base64") };
};

/** @type {(selector: string, source: number, target: number) => {bytes: string}} */
const encodeStart = (selector, source, target) =>
  encodeChange(21, [0x0a, selector.length, ...Buffer.from(selector), 0x10, source, 0x18, target]);

const SEALED = encodeChange(22, [0x12, 2, 0x08, 1]);
const CANCELLED = encodeChange(22, [0x08, 1]);

test("accepts the target of each move of the home", () => {
  const changes = [
    ...[encodeStart("T01/quay", 0, 1), SEALED],
    ...[encodeStart("T01/*", 0, 2), SEALED],
    ...[encodeStart("T01/quay", 1, 3), CANCELLED],
    encodeStart("T01/*", 1, 4),
  ];
  assert.deepEqual(new Set(listHomeGroups(changes, "T01/quay", 0)), new Set([0, 1, 3, 4]));
  assert.deepEqual(new Set(listHomeGroups(changes, "T01/yard", 0)), new Set([0, 2]));
  assert.deepEqual(new Set(listHomeGroups(changes, "T02/quay", 0)), new Set([0]));
});

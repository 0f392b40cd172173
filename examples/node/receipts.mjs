import { closeSync, existsSync, openSync, readSync } from "node:fs";
import { join } from "node:path";

const HEADER = "fenceline-receipts 1\n";

/**
 * Yields the saved receipts of `group` in a cluster directory. The file may exceed the memory.
 * @param {string} directory
 * @param {number} group
 * @returns {Generator<Buffer>}
 */
export function* readReceipts(directory, group) {
  const file = join(directory, "receipts", `group-${group}.txt`);
  if (!existsSync(file)) return;
  const descriptor = openSync(file, "r");
  const buffer = Buffer.alloc(1 << 20);
  /** @type {(length: number) => string} */
  const readText = (length) =>
    buffer.toString("ascii", 0, readSync(descriptor, buffer, { length }));
  try {
    if (readText(HEADER.length) !== HEADER) throw new Error(`${file} has an unknown format`);
    let incompleteLine = "";
    for (let text = readText(buffer.length); text !== ""; text = readText(buffer.length)) {
      const lines = (incompleteLine + text).split("\n");
      incompleteLine = lines.pop() ?? "";
      for (const line of lines) yield Buffer.from(line, "base64");
    }
  } finally {
    closeSync(descriptor);
  }
}

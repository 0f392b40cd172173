import { closeSync, existsSync, openSync, readSync } from "node:fs";
import { join } from "node:path";

const HEADER = "fenceline-receipts 1";

/**
 * Yields the saved receipts of `group` in a cluster directory.
 * @param {string} directory
 * @param {number} group
 * @returns {Generator<Buffer>}
 */
export function* readReceipts(directory, group) {
  const file = join(directory, "receipts", `group-${group}.txt`);
  let hasHeader = false;
  for (const line of readLines(file)) {
    if (hasHeader) yield Buffer.from(line, "base64");
    else if (line === `${HEADER}\n`) hasHeader = true;
    else throw new Error(`${file} has an unknown format`);
  }
}

/**
 * Yields the lines of the list of lost receipts that is saved under `digest`, in hexadecimal.
 * @type {(directory: string, digest: string) => Generator<string>}
 */
export const readLostReceipts = (directory, digest) =>
  readLines(join(directory, "receipts", `lost-${digest}.txt`));

/**
 * Yields each line with its newline, or nothing if `file` is absent. It may exceed the memory.
 * @param {string} file
 * @returns {Generator<string>}
 */
function* readLines(file) {
  if (!existsSync(file)) return;
  const descriptor = openSync(file, "r");
  const buffer = Buffer.alloc(1 << 20);
  const readText = () => buffer.toString("latin1", 0, readSync(descriptor, buffer));
  try {
    let incompleteLine = "";
    for (let text = readText(); text !== ""; text = readText()) {
      const lines = (incompleteLine + text).split("\n");
      incompleteLine = lines.pop() ?? "";
      for (const line of lines) yield `${line}\n`;
    }
    yield incompleteLine;
  } finally {
    closeSync(descriptor);
  }
}

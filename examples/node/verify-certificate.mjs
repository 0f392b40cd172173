#!/usr/bin/env node
import { readFileSync } from "node:fs";
import { dirname } from "node:path";
import { UndecidedError, verifyDocument } from "./certificate.mjs";
import { parseJson } from "./json.mjs";
import { readLostReceipts, readReceipts } from "./receipts.mjs";

/** @type {(file: string) => any} */
const readJson = (file) => parseJson(new TextDecoder().decode(readFileSync(file)));

if (process.argv.length !== 4) {
  console.error("Usage: node verify-certificate.mjs CLUSTER_FILE CERTIFICATE_FILE");
  process.exit(2);
}
try {
  const cluster = readJson(process.argv[2]);
  cluster.readReceipts = readReceipts.bind(null, dirname(process.argv[2]));
  cluster.readLostReceipts = readLostReceipts.bind(null, dirname(process.argv[2]));
  const fields = verifyDocument(cluster, readJson(process.argv[3]));
  console.log(
    "VALID",
    JSON.stringify(fields, (_, value) => (typeof value === "bigint" ? String(value) : value), 2),
  );
} catch (error) {
  const verdict = error instanceof UndecidedError ? "UNDECIDED" : "INVALID";
  console.log(`${verdict}: ${/** @type {Error} */ (error).message}`);
  process.exitCode = 1;
}

// Reads {cluster, certificates, directory} from standard input, and prints each error, or null.
import crypto from "node:crypto";
import { readFileSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { verifyCertificate } from "../../examples/node/certificate.mjs";
import { parseJson } from "../../examples/node/json.mjs";
import { readLostReceipts, readReceipts } from "../../examples/node/receipts.mjs";

/**
 * Caches the results of a pure function of `node:crypto`.
 * @type {(name: "createPublicKey" | "verify", getKey: (...values: any[]) => string) => void}
 */
function memoizeFunction(name, getKey) {
  const results = new Map();
  const original = crypto[name];
  /** @type {(...values: any[]) => unknown} */
  const memoized = (...values) => {
    const key = getKey(...values);
    if (!results.has(key)) results.set(key, Reflect.apply(original, crypto, values));
    return results.get(key);
  };
  Object.assign(crypto, { [name]: memoized });
}

// The certificates of one block share their signatures, so each is verified only once.
/** @type {Map<unknown, number>} */
const keyIndexes = new Map();
memoizeFunction("createPublicKey", (description) => JSON.stringify(description));
memoizeFunction("verify", (algorithm, content, key, signature) => {
  if (!keyIndexes.has(key)) keyIndexes.set(key, keyIndexes.size);
  const encoded = [content.toString("base64"), signature.toString("base64")];
  return [algorithm, keyIndexes.get(key), ...encoded].join();
});
syncBuiltinESMExports();

const { cluster, certificates, directory } = parseJson(readFileSync(0, "utf8"));
if (directory) {
  cluster.readReceipts = readReceipts.bind(null, directory);
  cluster.readLostReceipts = readLostReceipts.bind(null, directory);
}
const errors = [];
for (const certificate of certificates) {
  try {
    verifyCertificate(cluster, certificate);
    errors.push(null);
  } catch (error) {
    errors.push(String(error));
  }
}
console.log(JSON.stringify(errors));

// Reads {cluster, certificates, directory} from standard input, and prints each error, or null.
import { readFileSync } from "node:fs";
import { verifyCertificate } from "../../examples/node/certificate.mjs";
import { parseJson } from "../../examples/node/json.mjs";
import { readLostReceipts, readReceipts } from "../../examples/node/receipts.mjs";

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

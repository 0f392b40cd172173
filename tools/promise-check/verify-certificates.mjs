// Reads {cluster, certificates} from standard input, and prints each one's error, or null.
import { readFileSync } from "node:fs";
import { verifyCertificate } from "../../examples/node/certificate.mjs";
import { parseJson } from "../../examples/node/json.mjs";

const { cluster, certificates } = parseJson(readFileSync(0, "utf8"));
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

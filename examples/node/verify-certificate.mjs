#!/usr/bin/env node
import { readFileSync } from "node:fs";
import { verifyCertificate } from "./certificate.mjs";

/** @type {(file: string) => any} */
const readJson = (file) => JSON.parse(new TextDecoder().decode(readFileSync(file)));

if (process.argv.length !== 4) {
  console.error("Usage: node verify-certificate.mjs CLUSTER_FILE CERTIFICATE_FILE");
  process.exit(2);
}
try {
  const json = readJson(process.argv[3]);
  const fields = verifyCertificate(readJson(process.argv[2]), json.certificate ?? json);
  for (const name of ["outcome", "branch_id", "commit_timestamp", "epoch"]) {
    if ((json[name] ?? fields[name]) !== fields[name])
      throw new Error(`${name} disagrees with the certificate`);
  }
  console.log("VALID", JSON.stringify(fields, null, 2));
} catch (error) {
  console.log(`INVALID: ${/** @type {Error} */ (error).message}`);
  process.exitCode = 1;
}

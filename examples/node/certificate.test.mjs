import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { findGroup, verifyCertificate } from "./certificate.mjs";

/** @type {(name: string) => any} */
const readVectorFile = (name) =>
  JSON.parse(
    readFileSync(new URL(`../../docs/certificate-vectors/${name}`, import.meta.url), "utf8"),
  );
const cluster = readVectorFile("cluster.json");
const vectors = readVectorFile("vectors.json");

for (const [name, certificate] of Object.entries(vectors.valid)) {
  test(`accepts ${name}`, () => {
    assert.deepEqual(
      { ...verifyCertificate(cluster, certificate), bytes: certificate.bytes },
      certificate,
    );
  });
}

for (const [name, certificate] of Object.entries(vectors.invalid)) {
  test(`rejects ${name}`, () => assert.throws(() => verifyCertificate(cluster, certificate)));
}

test("maps each zone to its group", () => {
  for (const [zone, group] of Object.entries(vectors.zone_groups)) {
    assert.equal(findGroup(cluster, zone), group, zone);
  }
});

test("rejects every change of one bit", () => {
  const certificate = vectors.valid.committed;
  for (let bit = 0; bit < Buffer.byteLength(certificate.bytes, "base64") * 8; bit++) {
    const bytes = Buffer.from(certificate.bytes, "base64");
    bytes[bit >> 3] ^= 1 << (bit & 7);
    assert.throws(
      () => verifyCertificate(cluster, { ...certificate, bytes: bytes.toString("base64") }),
      `bit=${bit}`,
    );
  }
});

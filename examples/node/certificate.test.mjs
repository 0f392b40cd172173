import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { findGroup, verifyCertificate, verifyDocument } from "./certificate.mjs";
import { parseJson } from "./json.mjs";

/** @type {(name: string) => any} */
const readVectorFile = (name) =>
  parseJson(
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

test("checks the claims of an enclosing response", () => {
  const certificate = vectors.valid.committed;
  const response = { decision: certificate.decision, certificate: certificate.bytes };
  assert.equal(verifyDocument(cluster, response).outcome, "COMMITTED");
  const decision = { ...certificate.decision, name: "another" };
  assert.throws(() => verifyDocument(cluster, { decision, certificate }), /decision disagrees/);
});

test("parses 64-bit integers exactly, and rejects a duplicate key", () => {
  const text = '{"a":9007199254740993,"b":9007199254740992,"b_exact":"9007199254740993","c":"1:2"}';
  assert.deepEqual(parseJson(text), { a: 9007199254740993n, b: 9007199254740993n, c: "1:2" });
  assert.throws(() => parseJson('{"outcome":"ABORTED","outcome":"COMMITTED"}'), /duplicate key/);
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

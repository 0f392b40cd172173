import assert from "node:assert/strict";
import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { findGroup, UndecidedError, verifyCertificate, verifyDocument } from "./certificate.mjs";
import { parseJson } from "./json.mjs";
import { listReplacements } from "./membership.mjs";
import { Message } from "./protobuf.mjs";
import { readReceipts } from "./receipts.mjs";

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

const voteCluster = readVectorFile("format-2/cluster.json");
const voteVectors = readVectorFile("format-2/vectors.json");

for (const [name, certificate] of Object.entries(voteVectors.valid)) {
  test(`accepts the votes ${name}`, () =>
    assert.equal(verifyCertificate(voteCluster, certificate).outcome, "COMMITTED"));
}

for (const [name, document] of Object.entries(voteVectors.invalid)) {
  test(`rejects the votes ${name}`, () =>
    assert.throws(() => verifyDocument(voteCluster, document), { name: "Error" }));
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

test("checks the status of a compensate response", () => {
  const compensation = { certificate: vectors.valid.aborted_compensation };
  assert.equal(verifyDocument(cluster, { status: "ABORTED", compensation }).outcome, "ABORTED");
  for (const certificate of [compensation.certificate, vectors.valid.committed]) {
    assert.throws(
      () => verifyDocument(cluster, { status: "REVERSED", compensation: { certificate } }),
      /status disagrees/,
    );
  }
});

test("lists the fields that it has not checked", () => {
  const certificate = vectors.valid.aborted_compensation;
  const outcome = { outcome: "ABORTED", branch_index: null, certificate };
  assert.equal(verifyDocument(cluster, outcome).unchecked_fields, undefined);
  const compensation = { ...outcome, branch_index: 1 };
  assert.deepEqual(verifyDocument(cluster, compensation).unchecked_fields, ["branch_index"]);
  const response = { status: "ABORTED", reversing_effects: [], compensation };
  assert.deepEqual(verifyDocument(cluster, response).unchecked_fields, [
    "reversing_effects",
    "compensation.branch_index",
  ]);
});

test("checks whether a history line is of a compensation", () => {
  const { decision, bytes } = vectors.valid.committed;
  const line = { home: decision.home, name: decision.name, certificate: bytes };
  assert.equal(verifyDocument(cluster, line).outcome, "COMMITTED");
  assert.throws(
    () => verifyDocument(cluster, { ...line, is_compensation: true }),
    /is_compensation disagrees/,
  );
});

test("parses 64-bit integers exactly, and rejects a duplicate key", () => {
  const text = '{"a":9007199254740993,"b":9007199254740992,"b_exact":"9007199254740993","c":"1:2"}';
  assert.deepEqual(parseJson(text), { a: 9007199254740993n, b: 9007199254740993n, c: "1:2" });
  assert.throws(() => parseJson('{"outcome":"ABORTED","outcome":"COMMITTED"}'), /duplicate key/);
});

test("takes no object for an integer", () => {
  assert.deepEqual(parseJson('{"epoch":{"digits":"0"}}'), { epoch: { digits: "0" } });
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

/** Encodes a field of less than 16 KiB. @type {(number: number, ...parts: Buffer[]) => Buffer} */
function encodeField(number, ...parts) {
  const value = Buffer.concat(parts);
  const length = value.length < 128 ? [value.length] : [value.length | 128, value.length >> 7];
  return Buffer.concat([Buffer.from([(number << 3) | 2, ...length]), value]);
}

test("accepts a verdict after a restore only with an operator signature", () => {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const keyHex = publicKey.export({ type: "spki", format: "der" }).subarray(-32).toString("hex");
  const signers = structuredClone(cluster);
  for (const replica of signers.replicas) {
    replica.public_key = keyHex;
  }
  const vector = vectors.valid.committed;
  const original = new Message(Buffer.from(vector.bytes, "base64"));
  const kept = original.getMessage(3).getBytes(1);
  const childFields = Buffer.concat([
    Buffer.from([3 << 3, Number(new Message(kept).getInt64(3)) + 1]),
    encodeField(8, createHash("sha256").update(Buffer.of(2)).update(kept).digest()),
  ]);
  /** @type {(restore: Buffer, isInChild?: boolean) => unknown} */
  const verifyRestored = (restore, isInChild = false) => {
    const ancestors = isInChild ? [encodeField(1, kept)] : [];
    const receipt = Buffer.concat([
      kept,
      ...(isInChild ? [childFields] : []),
      encodeField(9, restore),
    ]);
    const prefix = [Buffer.from("fenceline/1/commit\0"), Buffer.from(cluster.cluster_id, "hex")];
    const signature = encodeField(2, sign(null, Buffer.concat([...prefix, receipt]), privateKey));
    const votes = [0, 1, 2, 3, 4].map((index) =>
      encodeField(2, Buffer.from([8, index]), signature),
    );
    const bytes = Buffer.concat([
      Buffer.from([8, 1]),
      encodeField(2, original.getBytes(2)),
      encodeField(3, ...ancestors, encodeField(1, receipt), ...votes),
    ]);
    return verifyCertificate(signers, { ...vector, bytes: bytes.toString("base64") }).outcome;
  };
  assert.equal(verifyRestored(encodeField(4, Buffer.alloc(64, 1))), "COMMITTED");
  const unsigned = encodeField(4, Buffer.alloc(0));
  assert.throws(() => verifyRestored(unsigned), /without operator_signature/);
  assert.equal(verifyRestored(unsigned, true), "COMMITTED");
  const provisional = Buffer.from([5 << 3, 0]);
  assert.throws(() => verifyRestored(provisional, true), /without operator_signature/);
});

test("rejects a block that the saved receipts show as dropped, and skips damaged ones", () => {
  const changed = readVectorFile("replaced-keys/cluster.json");
  const certificate = readVectorFile("replaced-keys/vectors.json").valid.one_retired_key;
  const signed = new Message(Buffer.from(certificate.bytes, "base64")).getMessage(3).getBytes(1);
  const rival = Buffer.concat([signed, Buffer.of(0x78, 1)]);
  const pinnedHash = listReplacements(changed.changes, certificate.group).at(-1)?.pin?.getBytes(4);
  assert.ok(pinnedHash);
  for (const change of changed.changes) {
    const bytes = Buffer.from(change.bytes, "base64");
    const offset = bytes.indexOf(pinnedHash);
    if (offset >= 0) createHash("sha256").update("\x02").update(rival).digest().copy(bytes, offset);
    change.bytes = bytes.toString("base64");
  }
  const damaged = Buffer.of(0xff);

  verifyCertificate({ ...changed, readReceipts: () => [damaged, signed] }, certificate);
  assert.throws(
    () => verifyCertificate({ ...changed, readReceipts: () => [damaged, rival] }, certificate),
    /pinned history/,
  );
});

const directory = fileURLToPath(
  new URL("../../docs/certificate-vectors/replaced-keys", import.meta.url),
);

test("follows the saved receipts past a lost history", () => {
  const changed = readVectorFile("replaced-keys/cluster.json");
  const [certificate] = Object.values(
    readVectorFile("replaced-keys/vectors.json").valid_with_receipts,
  );
  // A lost history of 40 blocks branches off after each receipt.
  const receipts = [...readReceipts(directory, certificate.group)].flatMap((receipt) => {
    const lost = [receipt];
    for (let index = 0; index < 40; index++) {
      lost.push(encodeField(8, createHash("sha256").update("\x02").update(lost[index]).digest()));
    }
    return lost;
  });
  verifyCertificate({ ...changed, readReceipts: () => receipts }, certificate);
});

test("accepts an expired receipt only from a list of lost ones that a replacement names", () => {
  const changed = readVectorFile("replaced-keys/cluster.json");
  const [certificate] = Object.values(
    readVectorFile("replaced-keys/vectors.json").valid_with_receipts,
  );
  const proof = new Message(Buffer.from(certificate.bytes, "base64")).getMessage(3);
  const line = createHash("sha256").update("\x02").update(proof.listBytes(1)[0]).digest("hex");
  /** @type {(namedLines: string[], savedLines: string[]) => unknown} */
  const verifyWithList = (namedLines, savedLines) => {
    const digest = createHash("sha256").update("\x16").update(namedLines.join("")).digest();
    const [first, ...later] = changed.changes;
    const change = new Message(Buffer.from(first.bytes, "base64")).getBytes(1);
    const bytes = encodeField(1, change, encodeField(3, encodeField(5, digest))).toString("base64");
    return verifyCertificate(
      { ...changed, changes: [{ bytes }, ...later], readLostReceipts: () => savedLines },
      certificate,
    );
  };
  verifyWithList(["\n", line], ["\n", line]);
  assert.throws(() => verifyWithList(["\n"], ["\n"]), /expired/);
  assert.throws(() => verifyWithList(["\n"], ["\n", line]), /expired/);
});

test("applies a pin's sequence only from its restart epoch on", () => {
  const changed = readVectorFile("replaced-keys/cluster.json");
  const certificate = readVectorFile("replaced-keys/vectors.json").valid.one_retired_key;
  /** @type {(...fields: number[]) => unknown} */
  const verifyWithLastPin = (...fields) => {
    const bytes = encodeField(1, encodeField(4, Buffer.of(...fields))).toString("base64");
    return verifyCertificate({ ...changed, changes: [...changed.changes, { bytes }] }, certificate);
  };
  const sequence = [0x18, 1];
  const restartEpoch = [0x28, 0xff, 0x7f];
  assert.throws(() => verifyWithLastPin(...sequence), /end with another receipt/);
  verifyWithLastPin(...sequence, ...restartEpoch);
});

test("takes the restart epoch of a pin that has none from the pinned receipt", () => {
  const changed = readVectorFile("replaced-keys/cluster.json");
  const certificate = readVectorFile("replaced-keys/vectors.json").valid.one_retired_key;
  const restored = encodeField(9, Buffer.of(0x08, 0xff, 0x7f));
  const unrestored = Buffer.of(0x18, 1);
  /** @type {(pinned: Buffer, saved: Buffer[]) => unknown} */
  const verifyWithReceipts = (pinned, saved) => {
    const hash = createHash("sha256").update(Buffer.of(2)).update(pinned).digest();
    const pin = Buffer.concat([Buffer.of(0x18, 1), encodeField(4, hash)]);
    const changes = [
      ...changed.changes,
      { bytes: encodeField(1, encodeField(4, pin)).toString("base64") },
    ];
    return verifyCertificate({ ...changed, changes, readReceipts: () => saved }, certificate);
  };
  verifyWithReceipts(restored, [unrestored, restored]);
  assert.throws(() => verifyWithReceipts(restored, []), /end with another receipt/);
  assert.throws(
    () => verifyWithReceipts(unrestored, [restored, unrestored]),
    /end with another receipt/,
  );
});

test("decides by signed restores whether a pin without a restart epoch follows a loss", () => {
  const changed = readVectorFile("replaced-keys/cluster.json");
  const certificate = readVectorFile("replaced-keys/vectors.json").valid.one_retired_key;
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const key = publicKey.export({ type: "spki", format: "der" }).subarray(-32).toString("hex");
  const pinnedHash = Buffer.alloc(32, 1);
  // The pin has sequence=1 and start_epoch=16382, and each restore restart_epoch=16383.
  const pin = Buffer.concat([Buffer.of(0x10, 0xfe, 0x7f, 0x18, 1), encodeField(4, pinnedHash)]);
  /** @type {(changes: Buffer[], saved: Buffer[]) => unknown} */
  const verifyWith = (changes, saved) =>
    verifyCertificate(
      {
        ...changed,
        operator: { ...changed.operator, retired_public_keys: [key] },
        changes: changed.changes.concat(
          changes.map((change) => ({ bytes: encodeField(1, change).toString("base64") })),
        ),
        readReceipts: () => saved,
      },
      certificate,
    );
  const content = Buffer.concat([
    Buffer.from("fenceline/1/restore\0"),
    Buffer.from(`${changed.cluster_id}000000000000000000003fff0000000000000001`, "hex"),
  ]);
  /** @type {(signature: Buffer) => Buffer} */
  const declareRestore = (signature) =>
    encodeField(9, Buffer.of(0x08, 0xff, 0x7f, 0x10, 1), encodeField(4, signature));
  const olderPin = encodeField(4, pin);
  const cutAtPin = encodeField(6, Buffer.of(0x10, 0xff, 0x7f, 0x18, 1));
  const cutBelowPin = encodeField(6, Buffer.of(0x10, 0xff, 0x7f));
  const earlierRestore = encodeField(6, Buffer.of(0x10, 0xfd, 0x7f));
  const child = Buffer.concat([Buffer.of(0x20, 0xfe, 0x7f), encodeField(8, pinnedHash)]);
  /** @type {(error: unknown) => boolean} */
  const isInvalid = (error) => !(error instanceof UndecidedError) && /end with/.test(`${error}`);

  verifyWith([olderPin, earlierRestore], []);
  assert.throws(() => verifyWith([olderPin, cutAtPin], []), UndecidedError);
  const signedRestore = declareRestore(sign(null, content, privateKey));
  assert.throws(() => verifyWith([olderPin], [signedRestore]), UndecidedError);
  const laterPin = encodeField(4, Buffer.of(0x10, 0xff, 0x7f, 0x18, 1), encodeField(4, pinnedHash));
  verifyWith([laterPin], [signedRestore]);
  assert.throws(() => verifyWith([laterPin], [declareRestore(Buffer.alloc(64))]), UndecidedError);
  assert.throws(() => verifyWith([laterPin], [declareRestore(Buffer.alloc(0))]), UndecidedError);
  assert.throws(() => verifyWith([olderPin, cutBelowPin], []), UndecidedError);
  assert.throws(() => verifyWith([olderPin, cutAtPin], [child]), isInvalid);
  assert.throws(
    () => verifyWith([encodeField(4, pin, Buffer.of(0x28, 0)), cutAtPin], []),
    isInvalid,
  );
});

test("applies the rules for replaced keys", () => {
  const changed = readVectorFile("replaced-keys/cluster.json");
  const withReceipts = { ...changed, readReceipts: readReceipts.bind(null, directory) };
  const { valid, valid_with_receipts, invalid } = readVectorFile("replaced-keys/vectors.json");
  for (const certificate of Object.values(valid)) {
    assert.equal(verifyCertificate(changed, certificate).outcome, "COMMITTED");
  }
  for (const certificate of Object.values(valid_with_receipts)) {
    assert.throws(() => verifyCertificate(changed, certificate), /expired/);
    assert.equal(verifyCertificate(withReceipts, certificate).outcome, "COMMITTED");
  }
  for (const [name, certificate] of Object.entries(invalid)) {
    assert.throws(() => verifyCertificate(withReceipts, certificate), /keys of|signature of/, name);
  }
});

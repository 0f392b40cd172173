// Verifies a Fenceline certificate as docs/certificates.md specifies, with Node.js alone.
import { createHash } from "node:crypto";
import { isDeepStrictEqual } from "node:util";
import { verifySignature } from "./ed25519.mjs";
import { narrowInteger } from "./json.mjs";
import { listHomeGroups, listReplacements, listRestores } from "./membership.mjs";
import { Message } from "./protobuf.mjs";
import { encodeBranch, findWinner } from "./votes.mjs";

/**
 * @typedef {object} Cluster The parts of cluster.json that verification uses.
 * @property {number} version
 * @property {string} cluster_id
 * @property {{public_key: string, retired_public_keys?: string[]}} operator
 * @property {{bytes: string}[]} [changes]
 * @property {(group: number) => Iterable<Buffer>} [readReceipts] The caller adds it, if it has any.
 * @property {(digest: string) => Iterable<string>} [readLostReceipts] Likewise.
 * @property {{group: number, index: number, public_key: string}[]} replicas
 * @property {Record<string, {groups: number[], zone_overrides?: Record<string, number>}>} terminals
 */

const TAG = { LEAF: 0, NODE: 1, RECEIPT: 2, BRANCH: 4, ATTEMPT: 5, LOST_RECEIPTS: 22 };
const RESULTS = ["VERDICT", "VOTE", "APPLIED", "READ", "WATERMARK", "ACKNOWLEDGED", "REFUSED"];
const OUTCOMES = ["COMMITTED", "REJECTED", "ABORTED"];

/** The fields of a gateway response or a history line that must agree with its certificate. */
const CLAIMS = [
  "outcome",
  "decision",
  "branch_id",
  "commit_timestamp",
  "epoch",
  "home",
  "date",
  "name",
];

/** The cluster file and the saved receipts show neither that a certificate counts nor that it does not. */
export class UndecidedError extends Error {}

/**
 * Returns the certified fields, or throws an error that names the failed step.
 * @param {Cluster} cluster
 * @param {Record<string, unknown>} json
 * @returns {Record<string, any>}
 */
export function verifyCertificate(cluster, { bytes, ...readableFields }) {
  const fields = verifyBytes(cluster, bytes);
  checkCondition(
    isDeepStrictEqual(readableFields, fields),
    "a readable field disagrees with the bytes",
  );
  return fields;
}

/**
 * Like `verifyCertificate`, but also takes an object that holds the certificate in `certificate`.
 * The result lists that object's fields that the certificate does not cover in `unchecked_fields`.
 * @type {(cluster: Cluster, json: Record<string, any>) => Record<string, any>}
 */
export function verifyDocument(cluster, json) {
  if ((json.certificate ?? null) === null) {
    const isCompensateResponse = (json.compensation?.certificate ?? null) !== null;
    return (isCompensateResponse ? verifyCompensation : verifyCertificate)(cluster, json);
  }
  const fields =
    typeof json.certificate === "string"
      ? verifyBytes(cluster, json.certificate)
      : verifyCertificate(cluster, json.certificate);
  const certified = { ...fields, ...fields.decision };
  for (const name of CLAIMS) {
    checkCondition(
      isDeepStrictEqual(json[name] ?? certified[name], certified[name]),
      `${name} disagrees with the certificate`,
    );
  }
  // A history line omits is_compensation if it is false.
  if ((json.home ?? json.date ?? json.name ?? json.is_compensation ?? null) !== null) {
    checkCondition(
      (json.is_compensation ?? false) === (certified.is_compensation ?? false),
      "is_compensation disagrees with the certificate",
    );
  }
  return addUncheckedFields(
    fields,
    listOtherFields(json, [...CLAIMS, "certificate", "is_compensation"]),
  );
}

/** @type {(json: Record<string, any>, checkedNames: string[]) => string[]} */
function listOtherFields(json, checkedNames) {
  return Object.keys(json).filter((name) => json[name] !== null && !checkedNames.includes(name));
}

/** @type {(fields: Record<string, any>, names: string[]) => Record<string, any>} */
function addUncheckedFields(fields, names) {
  return names.length === 0 ? fields : { unchecked_fields: names, ...fields };
}

/** @type {(cluster: Cluster, json: Record<string, any>) => Record<string, any>} */
function verifyCompensation(cluster, json) {
  const { unchecked_fields: innerNames = [], ...fields } = verifyDocument(
    cluster,
    json.compensation,
  );
  checkCondition(
    fields.decision?.is_compensation === true &&
      json.status === (fields.outcome === "COMMITTED" ? "REVERSED" : "ABORTED"),
    "status disagrees with the certificate",
  );
  return addUncheckedFields(fields, [
    ...listOtherFields(json, ["status", "compensation"]),
    ...innerNames.map((/** @type {string} */ name) => `compensation.${name}`),
  ]);
}

/** @type {(cluster: Cluster, base64: unknown) => Record<string, any>} */
function verifyBytes(cluster, base64) {
  checkCondition([1, 2].includes(cluster.version), "the cluster file's version is not 1 or 2");
  checkCondition(typeof base64 === "string" && !/\s/.test(base64), "bytes is not Base64");
  // Unlike Buffer.from, atob rejects characters outside the alphabet.
  const certificate = new Message(Buffer.from(atob(base64), "latin1"));
  const version = certificate.getUint32(1);
  checkCondition(version === 1 || version === 2, "format_version is not 1 or 2");
  const certified = verifyResult(cluster, certificate.getMessage(2), certificate.getMessage(3));
  const { receipt, group, signers, result } = certified;
  return {
    format_version: version,
    cluster_id: receipt.getBytes(1).toString("hex"),
    group,
    result: RESULTS.find((_, index) => result.listBytes(index + 1).length > 0),
    ...(result.listBytes(1).length > 0 ? readVerdict(cluster, group, result.getMessage(1)) : {}),
    ...(version === 2 ? verifyVotes(cluster, certificate, certified) : {}),
    receipt: {
      sequence: narrowInteger(receipt.getInt64(3)),
      epoch: narrowInteger(receipt.getInt64(4)),
    },
    signers,
  };
}

/** @typedef {{receipt: Message, group: number, signers: number[], result: Message}} Certified */

/** @type {(cluster: Cluster, included: Message, proof: Message) => Certified} */
function verifyResult(cluster, included, proof) {
  const receipt = verifyReceiptChain(cluster, proof.listBytes(1));
  const group = receipt.getUint32(2);
  const signers = verifySignatures(cluster, group, proof);
  verifyMerklePath(included, receipt);
  const result = new Message(included.getBytes(1));
  const lastRestore = new Message(proof.listBytes(1).at(-1) ?? Buffer.alloc(0)).listBytes(9).at(-1);
  const isProvisional = lastRestore !== undefined && new Message(lastRestore).hasInteger(5);
  const restores = [receipt.listBytes(9).at(-1), isProvisional ? lastRestore : undefined];
  checkCondition(
    restores.every((restore) => !restore || new Message(restore).getBytes(4).length > 0) ||
      [1, 2, 3, 4, 5].every((number) => result.listBytes(number).length === 0),
    "the receipt declares a restore without operator_signature",
  );
  return { receipt, group, signers, result };
}

/** @type {(cluster: Cluster, certificate: Message, home: Certified) => Record<string, unknown>} */
function verifyVotes(cluster, certificate, home) {
  const attempt = new Message(certificate.getBytes(4));
  const attemptId = computeHash(TAG.ATTEMPT, certificate.getBytes(4));
  checkCondition(attempt.getInt64(10) !== 0n, "the attempt is not parallel");
  const askedGroups = attempt
    .listMessages(4)
    .filter((fence) => fence.getInt64(5) === 0n || fence.getUint32(1) === home.group)
    .map((fence) => fence.getUint32(1));
  const participants = certificate
    .listMessages(5)
    .map((vote) => verifyResult(cluster, vote.getMessage(1), vote.getMessage(2)));
  /** @type {Map<number, Message>} */
  const votes = new Map();
  for (const { group, result } of [home, ...participants]) {
    const vote = result.getMessage(2);
    checkCondition(
      askedGroups.includes(group) &&
        !votes.has(group) &&
        vote.getBytes(2).equals(attemptId) &&
        vote.listBytes(5).length === 0,
      `the result of group=${group} is repeated or declined, or is no vote that the attempt asks for`,
    );
    votes.set(group, vote);
  }
  const winner = findWinner(attempt, home.group, votes);
  checkCondition(winner !== undefined, "the votes commit no candidate");
  const key = attempt.getMessage(1);
  return {
    result: "VERDICT",
    decision: readDecision(cluster, home.group, key),
    outcome: "COMMITTED",
    branch_id: computeHash(TAG.BRANCH, encodeBranch(key, winner.parts)).toString("hex"),
    commit_timestamp: narrowInteger(winner.timestamp),
    epoch: narrowInteger(winner.epoch),
    sequence: narrowInteger(home.result.getMessage(2).getInt64(6)),
  };
}

/** @type {(cluster: Cluster, receipts: Buffer[]) => Message} */
function verifyReceiptChain(cluster, receipts) {
  checkCondition(
    receipts.length >= 1 && receipts.length <= 256,
    "the receipt count is not 1 to 256",
  );
  const first = new Message(receipts[0]);
  for (const [index, bytes] of receipts.entries()) {
    const receipt = new Message(bytes);
    checkCondition(
      receipt.getBytes(1).equals(Buffer.from(cluster.cluster_id, "hex")),
      "the receipt is of another cluster",
    );
    checkCondition(
      receipt.getUint32(2) === first.getUint32(2) &&
        receipt.getInt64(3) === first.getInt64(3) + BigInt(index) &&
        (index === 0 || receipt.getBytes(8).equals(computeHash(TAG.RECEIPT, receipts[index - 1]))),
      `the receipt at index ${index} does not extend its predecessor`,
    );
  }
  return first;
}

/** @type {(cluster: Cluster, group: number, proof: Message) => number[]} */
function verifySignatures(cluster, group, proof) {
  const signatures = proof.listMessages(2);
  const signers = signatures.map((signature) => signature.getUint32(1));
  checkCondition(
    signers.length === 5 &&
      signers.every((signer, index) => index === 0 || signer > signers[index - 1]),
    "the signers are not 5 replicas in ascending order",
  );
  const content = Buffer.concat([
    Buffer.from("fenceline/1/commit\0"),
    Buffer.from(cluster.cluster_id, "hex"),
    ...proof.listBytes(1).slice(-1),
  ]);
  const replacements = verifyKeySet(cluster, group, proof);
  for (const [position, index] of signers.entries()) {
    const replica = cluster.replicas.find((each) => each.group === group && each.index === index);
    checkCondition(replica !== undefined, `replica-${group}-${index} is not in the cluster file`);
    checkCondition(
      verifySignature(
        replacements.find((each) => each.index === index)?.retiredKey ??
          Buffer.from(replica.public_key, "hex"),
        content,
        signatures[position].getBytes(2),
      ),
      `invalid signature of replica-${group}-${index}`,
    );
  }
  return signers;
}

/**
 * Checks that the keys of the signed receipt's epoch count for it, and lists their replacements.
 * @type {(cluster: Cluster, group: number, proof: Message) => import("./membership.mjs").Replacement[]}
 */
function verifyKeySet(cluster, group, proof) {
  const signed = proof.getBytes(1);
  const receipt = new Message(signed);
  const replacements = listReplacements(cluster.changes ?? [], group);
  const epoch = BigInt.asUintN(64, receipt.getInt64(4));
  const later = replacements.filter(({ startEpoch }) => startEpoch > epoch);
  const pin = later[0]?.pin;
  const hash = computeHash(TAG.RECEIPT, signed);
  if (pin === undefined || pin.getBytes(4).equals(hash)) return later;
  checkCondition(
    BigInt.asUintN(64, receipt.getInt64(3)) < pin.getInt64(3) ||
      epoch < pin.getInt64(5) ||
      (!pin.hasInteger(5) && isLostBeforePin(cluster, group, pin, receipt)),
    `the keys of epoch=${epoch} end with another receipt, at sequence=${pin.getInt64(3)}`,
  );
  if (new Set(later.map(({ index }) => index)).size >= 3) {
    checkCondition(
      isListedAsLost(cluster, group, proof.listBytes(1)[0]) || linksToPin(cluster, group, signed),
      `the keys of epoch=${epoch} have expired, and no receipts lead to a pinned one`,
    );
    return later;
  }
  const restores = Buffer.concat(receipt.listBytes(9));
  for (const saved of listSavedReceipts(cluster, group)) {
    checkCondition(
      saved.sequence !== receipt.getInt64(3) ||
        !Buffer.concat(saved.restoreList).equals(restores) ||
        saved.bytes.equals(signed) ||
        !linksToPin(cluster, group, saved.bytes),
      `the pinned history of group=${group} has another receipt at sequence=${saved.sequence}`,
    );
  }
  return later;
}

/**
 * A pin from before rules version 3 does not say whether a restore before it has lost `receipt`.
 * @type {(cluster: Cluster, group: number, pin: Message, receipt: Message) => boolean}
 */
function isLostBeforePin(cluster, group, pin, receipt) {
  const epoch = BigInt.asUintN(64, receipt.getInt64(4));
  /** @type {Set<string>} */
  const declared = new Set();
  let hasEndedAtPin = false;
  for (const saved of listSavedReceipts(cluster, group)) {
    const followsRestore = epoch < saved.restartEpoch;
    if (followsRestore && computeHash(TAG.RECEIPT, saved.bytes).equals(pin.getBytes(4)))
      return true;
    hasEndedAtPin ||=
      !followsRestore && saved.parentHash.equals(pin.getBytes(4)) && saved.epoch >= pin.getInt64(2);
    for (const restore of saved.restoreList) declared.add(restore.toString("hex"));
  }
  const losses = [...declared]
    .flatMap((hex) => verifyRestore(cluster, group, Buffer.from(hex, "hex")))
    .concat(listRestores(cluster.changes ?? [], group))
    .filter((each) => epoch < each.restartEpoch && receipt.getInt64(3) > each.keptSequence);
  if (losses.some(({ restartEpoch }) => restartEpoch <= pin.getInt64(2))) return true;
  if (hasEndedAtPin) return false;
  throw new UndecidedError(
    `the keys of epoch=${epoch} end with another receipt, at sequence=${pin.getInt64(3)}, unless a restore before that pin has lost this block; neither the cluster file nor the saved receipts show that`,
  );
}

/**
 * Returns the restore in `bytes` if it has the operator's signature, and otherwise nothing.
 * @type {(cluster: Cluster, group: number, bytes: Buffer) => import("./membership.mjs").Restore[]}
 */
function verifyRestore(cluster, group, bytes) {
  const restore = new Message(bytes);
  const [restartEpoch, keptSequence] = [restore.getInt64(1), restore.getInt64(2)];
  const numbers = Buffer.alloc(20);
  numbers.writeUInt32BE(group);
  numbers.writeBigInt64BE(restartEpoch, 4);
  numbers.writeBigInt64BE(keptSequence, 12);
  const content = Buffer.concat([
    Buffer.from("fenceline/1/restore\0"),
    Buffer.from(cluster.cluster_id, "hex"),
    numbers,
    restore.getBytes(3),
  ]);
  const { public_key: key, retired_public_keys: retiredKeys = [] } = cluster.operator;
  const isSigned = [key, ...retiredKeys].some((each) =>
    verifySignature(Buffer.from(each, "hex"), content, restore.getBytes(4)),
  );
  return isSigned ? [{ restartEpoch, keptSequence }] : [];
}

/** @type {(cluster: Cluster, group: number, receipt: Buffer) => boolean} */
function isListedAsLost(cluster, group, receipt) {
  const receiptHash = computeHash(TAG.RECEIPT, receipt).toString("hex");
  const digests = listReplacements(cluster.changes ?? [], group).map(({ lostReceiptsDigest }) =>
    lostReceiptsDigest.toString("hex"),
  );
  return [...new Set(digests)].some((digest) => {
    const listHash = createHash("sha256").update(Buffer.of(TAG.LOST_RECEIPTS));
    let isListed = false;
    for (const line of cluster.readLostReceipts?.(digest) ?? []) {
      listHash.update(line, "latin1");
      isListed ||= line.trimEnd() === receiptHash;
    }
    return isListed && listHash.digest("hex") === digest;
  });
}

/** @type {(cluster: Cluster, group: number, receipt: Buffer) => boolean} */
function linksToPin(cluster, group, receipt) {
  const replacements = listReplacements(cluster.changes ?? [], group);
  const pinned = new Set(replacements.map(({ pin }) => pin?.getBytes(4).toString("hex")));
  /** @type {(bytes: Buffer) => string} */
  const computeKey = (bytes) => computeHash(TAG.RECEIPT, bytes).toString("hex");
  if (pinned.has(computeKey(receipt))) return true;
  // Only a parent that does not directly precede its child can have several, as after a restore.
  const branching = new Set();
  let previous = "";
  for (const { bytes, parentHash } of listSavedReceipts(cluster, group)) {
    if (parentHash.toString("hex") !== previous) branching.add(parentHash.toString("hex"));
    previous = computeKey(bytes);
  }
  const linked = new Set([computeKey(receipt)]);
  for (const { bytes, parentHash } of listSavedReceipts(cluster, group)) {
    const parent = parentHash.toString("hex");
    if (branching.has(parent) ? linked.has(parent) : linked.delete(parent)) {
      if (pinned.has(computeKey(bytes))) return true;
      linked.add(computeKey(bytes));
    }
  }
  return false;
}

/**
 * Yields the group's saved receipts, without the damaged ones.
 * @param {Cluster} cluster
 * @param {number} group
 */
function* listSavedReceipts(cluster, group) {
  for (const bytes of cluster.readReceipts?.(group) ?? []) {
    try {
      const receipt = new Message(bytes);
      const restoreList = receipt.listBytes(9);
      yield {
        bytes,
        restoreList,
        restartEpoch: receipt.listMessages(9).at(-1)?.getInt64(1) ?? 0n,
        sequence: receipt.getInt64(3),
        epoch: receipt.getInt64(4),
        parentHash: receipt.getBytes(8),
      };
    } catch {
      // A damaged line breaks only the chains that need its receipt.
    }
  }
}

/** @type {(included: Message, receipt: Message) => void} */
function verifyMerklePath(included, receipt) {
  const path = included.getBytes(3);
  let index = included.getUint32(2);
  let hash = computeHash(TAG.LEAF, included.getBytes(1));
  let offset = 0;
  checkCondition(index < receipt.getUint32(7), "the result's index is not below result_count");
  for (let last = receipt.getUint32(7) - 1; last > 0; last >>>= 1, index >>>= 1) {
    if ((index ^ 1) <= last) {
      const sibling = path.subarray(offset, offset + 32);
      hash = computeHash(TAG.NODE, ...(index % 2 === 0 ? [hash, sibling] : [sibling, hash]));
      offset += 32;
    }
  }
  checkCondition(
    offset === path.length && hash.equals(receipt.getBytes(6)),
    "the Merkle path does not lead to results_root",
  );
}

/** @type {(cluster: Cluster, group: number, key: Message) => Record<string, unknown>} */
function readDecision(cluster, group, key) {
  const home = key.getBytes(1).toString();
  checkCondition(
    listHomeGroups(cluster.changes ?? [], home, findGroup(cluster, home)).includes(group),
    `group=${group} is not the decision's home group`,
  );
  return {
    home,
    date: narrowInteger(key.getInt64(2)),
    name: key.getBytes(3).toString(),
    is_compensation: key.getInt64(4) !== 0n,
  };
}

/** @type {(cluster: Cluster, group: number, verdict: Message) => Record<string, unknown>} */
function readVerdict(cluster, group, verdict) {
  const decision = readDecision(cluster, group, verdict.getMessage(1));
  if (verdict.listBytes(3).length === 0) return {};
  const outcome = verdict.getMessage(3);
  const kind = OUTCOMES[outcome.getUint32(1) - 1];
  return {
    decision,
    outcome: kind,
    ...(kind === "COMMITTED"
      ? {
          branch_id: outcome.getBytes(3).toString("hex"),
          commit_timestamp: narrowInteger(outcome.getInt64(6)),
        }
      : {}),
    epoch: narrowInteger(outcome.getInt64(7)),
    sequence: narrowInteger(outcome.getInt64(8)),
  };
}

/** @type {(cluster: Cluster, home: string) => number | undefined} */
export function findGroup(cluster, home) {
  const [terminal, zone] = home.split("/");
  if (!Object.hasOwn(cluster.terminals, terminal)) return undefined;
  const { groups, zone_overrides: overrides = {} } = cluster.terminals[terminal];
  if (Object.hasOwn(overrides, zone)) return overrides[zone];
  const digits = /[0-9]{0,9}$/.exec(zone)?.[0] ?? "";
  let hash = 0;
  for (let index = 0; index < zone.length - digits.length; index++) {
    hash = (Math.imul(hash, 31) + zone.charCodeAt(index)) | 0;
  }
  return groups.at((hash + Number(digits)) % groups.length);
}

/** @type {(tag: number, ...parts: Buffer[]) => Buffer} */
function computeHash(tag, ...parts) {
  return createHash("sha256")
    .update(Buffer.concat([Buffer.of(tag), ...parts]))
    .digest();
}

/**
 * @param {boolean} condition
 * @param {string} message
 * @returns {asserts condition}
 */
function checkCondition(condition, message) {
  if (!condition) throw new Error(message);
}

// The replicas' keys over time, from the `changes` of a cluster file. See docs/membership.md.
import { Message } from "./protobuf.mjs";

/** @typedef {{index: number, retiredKey: Buffer, startEpoch: bigint, lostReceiptsDigest: Buffer, pin?: Message}} Replacement */

/**
 * Lists the replacements of keys in `group`, in ascending `startEpoch`.
 * @type {(changes: {bytes: string}[], group: number) => Replacement[]}
 */
export function listReplacements(changes, group) {
  /** @type {Replacement[]} */
  const replacements = [];
  for (const { bytes } of changes) {
    const change = new Message(Buffer.from(bytes, "base64")).getMessage(1);
    const member = change.getMessage(3);
    if (member.getUint32(1) >>> 14 === group && member.getBytes(3).length > 0) {
      replacements.push({
        index: member.getUint32(1) & 0x3fff,
        retiredKey: member.getBytes(3),
        startEpoch: member.getInt64(4),
        lostReceiptsDigest: member.getBytes(5),
      });
    } else if (change.listBytes(4).length > 0 && change.getMessage(4).getUint32(1) === group) {
      replacements[replacements.length - 1].pin = change.getMessage(4);
    }
  }
  return replacements;
}

/** @typedef {{restartEpoch: bigint, keptSequence: bigint}} Restore */

/**
 * Lists the accepted restores of `group`.
 * @type {(changes: {bytes: string}[], group: number) => Restore[]}
 */
export function listRestores(changes, group) {
  return changes
    .flatMap(({ bytes }) => new Message(Buffer.from(bytes, "base64")).getMessage(1).listMessages(6))
    .filter((restore) => restore.getUint32(1) === group)
    .map((restore) => ({ restartEpoch: restore.getInt64(2), keptSequence: restore.getInt64(3) }));
}

/**
 * Lists the groups that may certify a decision of `home`: its original group, and the target of
 * each move that has started while its source held the zone.
 * @type {(changes: {bytes: string}[], home: string, originalGroup: number | undefined) => number[]}
 */
export function listHomeGroups(changes, home, originalGroup) {
  if (originalGroup === undefined) return [];
  const groups = [originalGroup];
  const selectors = [home, `${home.split("/")[0]}/*`];
  let owner = originalGroup;
  let target = owner;
  for (const { bytes } of changes) {
    const change = new Message(Buffer.from(bytes, "base64")).getMessage(1);
    for (const start of change.listMessages(21)) {
      const isMoved =
        selectors.includes(start.getBytes(1).toString()) && start.getUint32(2) === owner;
      target = isMoved ? start.getUint32(3) : owner;
      groups.push(target);
    }
    if (change.listMessages(22).some((end) => end.listBytes(2).length > 0)) owner = target;
  }
  return groups;
}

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

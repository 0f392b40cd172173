// Derives the winner from the verified votes of a format 2 certificate.
import { Message } from "./protobuf.mjs";

const STATUS = { RESERVED: 1, INFEASIBLE: 2 };

/**
 * Returns the committed candidate's parts, the commit timestamp and the home's epoch, or undefined
 * if the votes commit no candidate.
 * @param {Message} attempt
 * @param {number} homeGroup
 * @param {Map<number, Message>} votes by group
 * @returns {{parts: Message[], timestamp: bigint, epoch: bigint} | undefined}
 */
export function findWinner(attempt, homeGroup, votes) {
  /** @type {(group: number) => Message} */
  const getVote = (group) => votes.get(group) ?? new Message(Buffer.alloc(0));
  const homeFence = attempt.listMessages(4).find((fence) => fence.getUint32(1) === homeGroup);
  for (const [index, candidate] of attempt.listMessages(3).entries()) {
    const parts = candidate.listMessages(1);
    const partVotes = parts.map((part) => getVote(part.getUint32(1)));
    const statuses = partVotes.map((vote) => vote.listMessages(3).at(index)?.getUint32(1));
    if (statuses.includes(STATUS.INFEASIBLE)) continue;
    const proposals = partVotes.map((vote) => vote.getInt64(4));
    const homeProposal = getVote(homeGroup).getInt64(4);
    const [timestamp] = [homeProposal, ...proposals].sort((left, right) => Number(right - left));
    const window = BigInt(attempt.getUint32(7)) * 1000n;
    const isCommitted =
      statuses.every((status) => status === STATUS.RESERVED) &&
      proposals.every((proposal) => window === 0n || timestamp <= proposal + window);
    return isCommitted && homeFence
      ? { parts, timestamp, epoch: homeFence.getInt64(2) }
      : undefined;
  }
  return undefined;
}

/** Returns the input of a branch id's hash. @type {(key: Message, parts: Message[]) => Buffer} */
export function encodeBranch(key, parts) {
  const date = Buffer.alloc(8);
  date.writeBigInt64BE(key.getInt64(2));
  return Buffer.concat([
    ...[key.getBytes(1), key.getBytes(3)].flatMap((text) => [Buffer.of(text.length), text]),
    date,
    Buffer.of(key.getInt64(4) === 0n ? 0 : 1),
    ...parts.flatMap((part) => {
      const group = Buffer.alloc(4);
      group.writeUInt32BE(part.getUint32(1));
      return [group, part.getBytes(2)];
    }),
  ]);
}

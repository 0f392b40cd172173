import { randomUUID } from "node:crypto";

/** The key of an object that wraps a large integer. No input can have it. */
const DIGITS_KEY = randomUUID();

const TOKEN = /"(?:[^"\\]|\\.)*"|[-+.\deE]+|:/g;

/**
 * Returns a number if that is exact, and otherwise the bigint.
 * @type {(value: bigint) => number | bigint}
 */
export function narrowInteger(value) {
  return Number.isSafeInteger(Number(value)) ? Number(value) : value;
}

/**
 * Parses JSON as Fenceline does. It rejects a duplicate key, moves each `NAME_exact` into `NAME`,
 * and returns an integer beyond 2^53 as a bigint.
 * @type {(text: string) => any}
 */
export function parseJson(text) {
  if (countKeys(text) !== countKeys(JSON.stringify(JSON.parse(text)))) {
    throw new Error("the JSON has a duplicate key");
  }
  // Node.js 20 gives a reviver no access to the digits, so they are wrapped in an object first.
  const wrappedText = text.replace(TOKEN, (token) =>
    /^-?\d{16,}$/.test(token) ? `{"${DIGITS_KEY}":"${token}"}` : token,
  );
  return JSON.parse(wrappedText, (_, value) => {
    if (typeof value !== "object" || value === null) return value;
    return Object.keys(value).join() === DIGITS_KEY
      ? narrowInteger(BigInt(value[DIGITS_KEY]))
      : mergeExactForms(value);
  });
}

/** @type {(object: Record<string, unknown>) => Record<string, unknown>} */
function mergeExactForms(object) {
  for (const [exactName, digits] of Object.entries(object)) {
    const name = exactName.replace(/_exact$/, "");
    if (name === exactName || typeof digits !== "string") continue;
    if (!/^(0|-?[1-9]\d*)$/.test(digits) || Number(object[name] ?? digits) !== Number(digits)) {
      throw new Error(`the fields ${name} and ${exactName} have different values`);
    }
    object[name] = narrowInteger(BigInt(digits));
    delete object[exactName];
  }
  return object;
}

/** @type {(text: string) => number} */
function countKeys(text) {
  return (text.match(TOKEN) ?? []).filter((token) => token === ":").length;
}

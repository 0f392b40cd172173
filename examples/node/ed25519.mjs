// Ed25519 verification with the same result on every version of Node.js.
import { createHash, createPublicKey, verify } from "node:crypto";

/** @typedef {[x: bigint, y: bigint, z: bigint]} Point Projective coordinates. */

const PRIME = 2n ** 255n - 19n;
const GROUP_ORDER = 2n ** 252n + 27742317777372353535851937790883648493n;
const CURVE_D = divideElements(-121665n, 121666n);
/** @type {Point} */
const BASE_POINT = [
  0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51an,
  divideElements(4n, 5n),
  1n,
];

/**
 * Checks the cofactorless equation [S]B = R + [k]A. Newer versions of Node.js reject the identity
 * point as R, so this function evaluates that one case itself.
 * @type {(publicKey: Buffer, content: Buffer, signature: Buffer) => boolean}
 */
export function verifySignature(publicKey, content, signature) {
  if (signature.length !== 64) return false;
  const commitment = signature.subarray(0, 32);
  if (decodeInteger(commitment) !== 1n) {
    const x = publicKey.toString("base64url");
    const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } });
    return verify(null, content, key, signature);
  }
  const scalar = decodeInteger(signature.subarray(32));
  const challenge = decodeInteger(
    createHash("sha512").update(commitment).update(publicKey).update(content).digest(),
  );
  // A key has prime order, so [S]B = [k]A is equivalent to [S/k]B = A.
  const [x, y, z] = multiplyBasePoint(divideElements(scalar, challenge, GROUP_ORDER));
  const encodedPoint = divideElements(y, z) | ((divideElements(x, z) & 1n) << 255n);
  return scalar < GROUP_ORDER && encodedPoint === decodeInteger(publicKey);
}

/** @type {(scalar: bigint) => Point} */
function multiplyBasePoint(scalar) {
  /** @type {Point} */
  let point = [0n, 1n, 1n];
  for (const bit of scalar.toString(2)) {
    point = addPoints(point, point);
    if (bit === "1") point = addPoints(point, BASE_POINT);
  }
  return point;
}

/** @type {(first: Point, second: Point) => Point} */
function addPoints([x1, y1, z1], [x2, y2, z2]) {
  const z = z1 * z2;
  const term = (CURVE_D * x1 * x2 * y1 * y2) % PRIME;
  return [
    (z * (z * z - term) * (x1 * y2 + y1 * x2)) % PRIME,
    (z * (z * z + term) * (y1 * y2 + x1 * x2)) % PRIME,
    ((z * z - term) * (z * z + term)) % PRIME,
  ];
}

/** @type {(dividend: bigint, divisor: bigint, prime?: bigint) => bigint} */
function divideElements(dividend, divisor, prime = PRIME) {
  let inverse = 1n;
  for (const bit of (prime - 2n).toString(2)) {
    inverse = (inverse * inverse * (bit === "1" ? divisor : 1n)) % prime;
  }
  return (((dividend * inverse) % prime) + prime) % prime;
}

/** @type {(littleEndianBytes: Buffer) => bigint} */
function decodeInteger(littleEndianBytes) {
  return BigInt(`0x${Buffer.from(littleEndianBytes).reverse().toString("hex")}`);
}

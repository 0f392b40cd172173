const WIRE_TYPE = { VARINT: 0, FIXED64: 1, BYTES: 2, START_GROUP: 3, END_GROUP: 4, FIXED32: 5 };

/**
 * The fields of one protobuf message, read by protobuf's rules: a field with an unexpected number
 * or wire type is ignored, a repeated scalar has its last value, and repeated messages are merged.
 */
export class Message {
  /** @type {Map<number, bigint>} */
  #integers = new Map();

  /** @type {Map<number, Buffer[]>} */
  #byteStrings = new Map();

  /** @param {Buffer} bytes */
  constructor(bytes) {
    let offset = 0;
    const readVarint = () => {
      let value = 0n;
      for (let shift = 0n; shift < 70n && offset < bytes.length; shift += 7n) {
        value |= BigInt(bytes[offset] & 0x7f) << shift;
        if (bytes[offset++] < 0x80) return value;
      }
      throw new Error(`malformed varint before offset=${offset}`);
    };
    const readVarint32 = () => Number(BigInt.asUintN(32, readVarint()));
    /** @type {number[]} */
    const openGroups = [];
    while (offset < bytes.length) {
      const tag = readVarint32();
      const [number, type] = [tag >>> 3, tag & 7];
      if (number === 0) throw new Error(`field number 0 before offset=${offset}`);
      // Every group is an unknown field, so its content goes under the unused number 0.
      const key = openGroups.length === 0 ? number : 0;
      if (type === WIRE_TYPE.VARINT) {
        this.#integers.set(key, readVarint());
      } else if (type === WIRE_TYPE.BYTES) {
        const length = readVarint32();
        this.#byteStrings.set(key, this.listBytes(key));
        this.listBytes(key).push(bytes.subarray(offset, offset + length));
        offset += length;
      } else if (type === WIRE_TYPE.FIXED64 || type === WIRE_TYPE.FIXED32) {
        offset += type === WIRE_TYPE.FIXED64 ? 8 : 4;
      } else if (type === WIRE_TYPE.START_GROUP) {
        openGroups.push(number);
      } else if (type !== WIRE_TYPE.END_GROUP || openGroups.pop() !== number) {
        throw new Error(`invalid tag before offset=${offset}`);
      }
    }
    if (offset > bytes.length || openGroups.length > 0)
      throw new Error("the last field is truncated");
  }

  /** @type {(number: number) => Buffer[]} */
  listBytes(number) {
    return this.#byteStrings.get(number) ?? [];
  }

  /** @type {(number: number) => Message[]} */
  listMessages(number) {
    return this.listBytes(number).map((bytes) => new Message(bytes));
  }

  /** @type {(number: number) => Buffer} */
  getBytes(number) {
    return this.listBytes(number).at(-1) ?? Buffer.alloc(0);
  }

  /** @type {(number: number) => Message} */
  getMessage(number) {
    return new Message(Buffer.concat(this.listBytes(number)));
  }

  /** @type {(number: number) => number} */
  getUint32(number) {
    return Number(BigInt.asUintN(32, this.getInt64(number)));
  }

  /** @type {(number: number) => boolean} */
  hasInteger(number) {
    return this.#integers.has(number);
  }

  /** @type {(number: number) => bigint} */
  getInt64(number) {
    return BigInt.asIntN(64, this.#integers.get(number) ?? 0n);
  }
}

/** The fields of one protobuf message. It reads the two wire types that certificates use. */
export class Message {
  /** @type {Map<number, (bigint | Buffer)[]>} */
  #fields = new Map();

  /** @param {Buffer} bytes */
  constructor(bytes) {
    let offset = 0;
    const readVarint = () => {
      let value = 0n;
      for (let shift = 0n; shift < 70n && offset < bytes.length; shift += 7n) {
        value |= BigInt(bytes[offset] & 0x7f) << shift;
        if (bytes[offset++] < 0x80) return BigInt.asUintN(64, value);
      }
      throw new Error(`malformed varint before offset=${offset}`);
    };
    while (offset < bytes.length) {
      const tag = Number(readVarint());
      /** @type {bigint | Buffer} */
      let value = readVarint();
      if (tag % 8 === 2 && value <= bytes.length - offset) {
        value = bytes.subarray(offset, offset + Number(value));
        offset += value.length;
      } else if (tag % 8 !== 0) {
        throw new Error(`the field before offset=${offset} is truncated or has another wire type`);
      }
      const number = Math.floor(tag / 8);
      if (!this.#fields.has(number)) this.#fields.set(number, []);
      this.#fields.get(number)?.push(value);
    }
  }

  /** @returns {number[]} */
  listFieldNumbers() {
    return [...this.#fields.keys()];
  }

  /** @type {(number: number) => Buffer[]} */
  listBytes(number) {
    return (this.#fields.get(number) ?? []).map((value) => {
      if (typeof value === "bigint") throw new Error(`field ${number} is not length-delimited`);
      return value;
    });
  }

  /** @type {(number: number) => Buffer} */
  getBytes(number) {
    this.#checkSingular(number);
    return this.listBytes(number)[0] ?? Buffer.alloc(0);
  }

  /** @type {(number: number) => Message} */
  getMessage(number) {
    return new Message(this.getBytes(number));
  }

  /** @type {(number: number) => number} */
  getInteger(number) {
    this.#checkSingular(number);
    const value = this.#fields.get(number)?.[0] ?? 0n;
    if (typeof value !== "bigint" || value > Number.MAX_SAFE_INTEGER) {
      throw new Error(`field ${number} is not an integer below 2^53`);
    }
    return Number(value);
  }

  /** @param {number} number */
  #checkSingular(number) {
    if ((this.#fields.get(number)?.length ?? 0) > 1) throw new Error(`field ${number} is repeated`);
  }
}

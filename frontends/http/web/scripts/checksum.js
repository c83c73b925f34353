/** The checksum that the header Meshdrive-Crc32 takes. Browsers have no digest that reads a stream. */

const REVERSED_POLYNOMIAL = 0xedb88320;
const BYTE_REMAINDERS = Int32Array.from({ length: 256 }, (_, remainder) => {
  for (let bit = 0; bit < 8; bit++) {
    remainder = (remainder >>> 1) ^ (remainder & 1 ? REVERSED_POLYNOMIAL : 0);
  }
  return remainder;
});
const BYTES_PER_READ = 4 << 20;

/**
 * Reads `file`, and returns its CRC-32 in hexadecimal.
 *
 * @param {Blob} file
 * @param {AbortSignal} signal
 */
export async function computeChecksum(file, signal) {
  let remainder = -1;
  for (let offset = 0; offset < file.size; offset += BYTES_PER_READ) {
    const bytes = new Uint8Array(await file.slice(offset, offset + BYTES_PER_READ).arrayBuffer());
    signal.throwIfAborted();
    for (let index = 0; index < bytes.length; index++) {
      remainder = BYTE_REMAINDERS[(remainder ^ bytes[index]) & 0xff] ^ (remainder >>> 8);
    }
  }
  return (~remainder >>> 0).toString(16);
}

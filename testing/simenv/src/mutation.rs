//! Seeded mutations of encoded messages, for fuzz tests.

use crate::World;

/// The largest integers of three widths, as variable-length integers.
const MAX_U64: &[u8] = &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01];
const MAX_U32: &[u8] = &[0xff, 0xff, 0xff, 0xff, 0x0f];
const MAX_U16: &[u8] = &[0xff, 0xff, 0x03];

impl World {
    /// Returns `payload` truncated, or with one byte or integer replaced.
    pub fn mutate_payload(&self, payload: &[u8]) -> Vec<u8> {
        self.mutate_payload_prefix(payload, payload.len())
    }

    /// Like [`Self::mutate_payload`], but the change starts within the first `prefix_length` bytes.
    pub fn mutate_payload_prefix(&self, payload: &[u8], prefix_length: usize) -> Vec<u8> {
        let start = self.generate_range(0..=prefix_length.min(payload.len()));
        let random_byte = [self.generate_range(0..=u8::MAX)];
        // Replacing a whole variable-length integer keeps most messages decodable, so they reach the handlers.
        let integer_end =
            payload[start..].iter().position(|&byte| byte < 0x80).map_or(start, |length| start + length + 1);
        let (end, replacement) = match self.generate_range(0..10) {
            0 => (payload.len(), &[][..]),
            1..=4 => (payload.len().min(start + 1), &random_byte[..]),
            choice => (integer_end, [MAX_U64, MAX_U32, MAX_U16, &[0], &[1]][choice - 5]),
        };
        [&payload[..start], replacement, &payload[end..]].concat()
    }
}

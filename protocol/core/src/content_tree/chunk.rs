//! The stored formats of a chunk: its bytes, a zstd frame, or a zstd patch against an earlier chunk.
//!
//! An object that is shorter than its plaintext is compressed, so an index entry or a manifest needs no codec field.

use bytes::Bytes;
use futures::future::try_join_all;
use zstd_safe::{CCtx, CParameter, DCtx};

use crate::content::{StripeSet, TreeRoot};
use crate::content_tree::{ContentError, Layer, ObjectSource, Tree, report_corruption};
use crate::encryption::{SecretKey, TAG_LENGTH};
use crate::ids::ObjectId;

/// The most patches of one chunk. The next one is made against the chunk's first object again.
pub(crate) const MAX_PATCH_COUNT: usize = 8;
/// No chunk is longer, so a decompression never allocates more.
const MAX_PLAINTEXT_BYTES: u64 = 2 << 20;
/// A patch that saves less is not worth a further object and index entry.
const MIN_PATCH_GAIN_BYTES: usize = 1024;
/// The associated data of a chunk's first object, and of a patch.
const CHUNK_DOMAIN: [u8; 1] = [1];
const PATCH_DOMAIN: [u8; 1] = [3];
const COMPRESSION_LEVEL: i32 = 3;
/// A long chunk is compressed only if a sample of it is compressible. That of a photo costs a sixteenth of the attempt.
const SAMPLE_PART_COUNT: usize = 16;
const SAMPLE_PART_BYTES: usize = 4096;
/// Each key costs 0.4 ms for a full chunk. One chunk in a hundred misses a quarter of the stripes this often.
const MAX_KEY_COUNT: usize = 16;
/// The window and the tables cover a base and a chunk. See journal/deltas.md.
const PATCH_PARAMETERS: [CParameter; 3] =
    [CParameter::WindowLog(22), CParameter::HashLog(19), CParameter::ChainLog(19)];

/// The whole plaintext of a chunk, with what a patch against it needs.
pub struct DecodedChunk {
    /// Its objects, from the first to the last patch.
    layers: Vec<Layer>,
    first_plaintext: Bytes,
    plaintext: Bytes,
}

/// How the object of a new chunk gets its key.
pub enum KeySource {
    /// A key that encrypts nothing else.
    Unique(SecretKey),
    /// A secret from which the key is derived, together with the bytes that it encrypts. So equal input gives an equal
    /// object, and no key encrypts two messages.
    Derived(SecretKey),
}

/// Compresses `plaintext` if that shortens it, and encrypts it under `key`, which must be new.
///
/// Incompressible bytes are encrypted in place if they have [`TAG_LENGTH`] bytes of spare capacity.
pub fn encrypt_chunk(plaintext: Vec<u8>, key: SecretKey) -> (Tree, Bytes) {
    encrypt_changed_chunk(plaintext, None, KeySource::Unique(key), StripeSet::ALL)
}

/// Like [`encrypt_chunk`], but returns a patch against `base` if that is clearly shorter, and if a reader without
/// `base` then fetches less than twice as much.
///
/// It tries up to [`MAX_KEY_COUNT`] keys, until the object is in one of `stripes`.
pub fn encrypt_changed_chunk(
    plaintext: Vec<u8>,
    base: Option<&DecodedChunk>,
    key_source: KeySource,
    stripes: StripeSet,
) -> (Tree, Bytes) {
    let size = plaintext.len();
    // A gain of under 1/64 is not worth each reader's decompression.
    let compress_if_shorter =
        |bytes: &[u8]| compress_bytes(bytes, None).filter(|frame| frame.len() < bytes.len() - bytes.len() / 64);
    let is_promising = take_sample(&plaintext).is_none_or(|sample| compress_if_shorter(&sample).is_some());
    let compressed = is_promising.then(|| compress_if_shorter(&plaintext)).flatten();
    let compressed_length = compressed.as_ref().map_or(size, Vec::len);
    let (bases, mut buffer) = match base.and_then(|base| base.create_patch(&plaintext, compressed_length)) {
        Some((bases, patch)) => (bases.to_vec(), patch),
        None => (Vec::new(), compressed.unwrap_or(plaintext)),
    };
    buffer.reserve_exact(TAG_LENGTH);
    let domain = if bases.is_empty() { &CHUNK_DOMAIN } else { &PATCH_DOMAIN };
    let mut key = match key_source {
        KeySource::Unique(key) => key,
        KeySource::Derived(secret) => secret.derive_key("chunk", &(domain, ObjectId::compute(&buffer))),
    };
    let mut key_count = 0;
    let id = loop {
        key.encrypt_once(domain, &mut buffer);
        key_count += 1;
        let id = ObjectId::compute(&buffer);
        if key_count == MAX_KEY_COUNT || stripes.contains(StripeSet::get_stripe(id)) {
            break id;
        }
        key.decrypt(domain, &mut buffer).expect("the key has just encrypted these bytes");
        key = key.derive_key("next chunk key", &());
    };
    // Caches count an object's length, so a short object must not keep a full-size buffer alive.
    buffer.shrink_to_fit();
    let root = TreeRoot { id, height: 0 };
    (Tree { stored_length: buffer.len() as u64, bases, ..Tree::new(root, key, size as u64) }, buffer.into())
}

/// Returns [`SAMPLE_PART_COUNT`] evenly spaced parts of `plaintext`, unless it is too short for that to save time.
fn take_sample(plaintext: &[u8]) -> Option<Vec<u8>> {
    let spacing = Some(plaintext.len() / SAMPLE_PART_COUNT).filter(|&spacing| spacing >= 4 * SAMPLE_PART_BYTES)?;
    Some(Vec::from_iter(plaintext.chunks_exact(spacing).map(|part| &part[..SAMPLE_PART_BYTES])).concat())
}

/// Returns the zstd frame of `plaintext`, which may refer to `prefix`, unless it is longer than `plaintext`.
pub(crate) fn compress_bytes(plaintext: &[u8], prefix: Option<&[u8]>) -> Option<Vec<u8>> {
    let (mut context, mut frame) = (CCtx::create(), Vec::with_capacity(plaintext.len()));
    context.set_parameter(CParameter::CompressionLevel(COMPRESSION_LEVEL)).ok()?;
    if let Some(prefix) = prefix {
        PATCH_PARAMETERS.into_iter().try_for_each(|parameter| context.set_parameter(parameter).map(drop)).ok()?;
        context.ref_prefix(prefix).ok()?;
    }
    context.compress2(&mut frame, plaintext).ok()?;
    Some(frame)
}

/// Decrypts and decompresses `object`. A patch needs the plaintext of the layer before it as `prefix`.
fn decode_layer(layer: &Layer, object: Bytes, prefix: Option<&[u8]>) -> Result<Bytes, ContentError> {
    let (id, size, mut buffer) = (layer.id, layer.size, Vec::from(object));
    let domain = if prefix.is_none() { &CHUNK_DOMAIN } else { &PATCH_DOMAIN };
    layer.key.decrypt(domain, &mut buffer).map_err(|error| report_corruption(id, error))?;
    if prefix.is_some() || (buffer.len() as u64) < size {
        if size > MAX_PLAINTEXT_BYTES {
            return Err(report_corruption(id, format_args!("expands to {size} bytes, over {MAX_PLAINTEXT_BYTES}")));
        }
        let (mut context, mut plaintext) = (DCtx::create(), Vec::with_capacity(size as usize));
        let result =
            context.ref_prefix(prefix.unwrap_or_default()).and_then(|_| context.decompress(&mut plaintext, &buffer));
        result.map_err(|code| {
            report_corruption(id, format_args!("does not expand to {size} bytes: {}", zstd_safe::get_error_name(code)))
        })?;
        buffer = plaintext;
    }
    if buffer.len() as u64 != size {
        return Err(report_corruption(id, format_args!("has {} bytes, expected {size}", buffer.len())));
    }
    Ok(buffer.into())
}

impl DecodedChunk {
    /// Fetches the objects of `chunk` concurrently, and applies its patches.
    pub(crate) async fn read(chunk: &Tree, source: &dyn ObjectSource) -> Result<Self, ContentError> {
        let mut layers = chunk.list_layers();
        let objects = layers.iter().map(|layer| source.get_object(TreeRoot { id: layer.id, height: 0 }));
        let objects = try_join_all(objects.collect::<Vec<_>>()).await?;
        let (mut first_plaintext, mut plaintext) = (None, None::<Bytes>);
        for (layer, object) in layers.iter_mut().zip(objects) {
            // Manifests and older pages do not have this length.
            layer.stored_length = object.len() as u64;
            plaintext = Some(decode_layer(layer, object, plaintext.as_deref())?);
            first_plaintext = first_plaintext.or(plaintext.clone());
        }
        Ok(Self {
            layers,
            first_plaintext: first_plaintext.unwrap_or_default(),
            plaintext: plaintext.unwrap_or_default(),
        })
    }

    /// Returns the bytes that `chunk` names, which must be the chunk that was read, or another range of it.
    pub(crate) fn get_range(&self, chunk: &Tree) -> Bytes {
        let start = chunk.trim.prefix_length as usize;
        self.plaintext.slice(start..start + chunk.size as usize)
    }

    /// Returns a patch that yields `plaintext`, and the layers below it. Without one, `compressed_length` is stored.
    fn create_patch(&self, plaintext: &[u8], compressed_length: usize) -> Option<(&[Layer], Vec<u8>)> {
        let max_length = (compressed_length * 9 / 10).min(compressed_length.checked_sub(MIN_PATCH_GAIN_BYTES)?);
        // For a part of a chunk, the limit is that of a whole one. The aligner bounds the unused bytes of a file.
        let span = self.first_plaintext.len().max(plaintext.len()) as u64;
        let max_total_length = compressed_length as u64 * span / plaintext.len() as u64 * 19 / 10;
        let chained = (2..=MAX_PATCH_COUNT).contains(&self.layers.len()).then_some((&self.layers[..], &self.plaintext));
        chained.into_iter().chain([(&self.layers[..1], &self.first_plaintext)]).find_map(|(layers, prefix)| {
            let budget = max_total_length.checked_sub(layers.iter().map(|layer| layer.stored_length).sum())?;
            let patch = compress_bytes(plaintext, Some(prefix))?;
            (patch.len() <= max_length && patch.len() as u64 <= budget).then_some((layers, patch))
        })
    }
}

/// The values for the chunks that were used last. Neighboring entries often name ranges of one chunk.
pub(crate) struct RecentChunks<T>(Vec<(Vec<Layer>, T)>);

impl<T: Clone> RecentChunks<T> {
    const CAPACITY: usize = 3;

    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn get_value(&mut self, chunk: &Tree) -> Option<T> {
        let layers = chunk.list_layers();
        let index = self.0.iter().position(|(other, _)| *other == layers)?;
        self.0[..=index].rotate_right(1);
        Some(self.0[0].1.clone())
    }

    pub fn insert_value(&mut self, chunk: &Tree, value: T) -> T {
        self.0.truncate(Self::CAPACITY - 1);
        self.0.insert(0, (chunk.list_layers(), value.clone()));
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_frame(frame: &[u8], size: u64, prefix: Option<&[u8]>) -> Result<Bytes, ContentError> {
        let (key, mut object) = (SecretKey::generate(), frame.to_vec());
        key.encrypt_once(if prefix.is_none() { &CHUNK_DOMAIN } else { &PATCH_DOMAIN }, &mut object);
        decode_layer(&Layer { id: ObjectId::compute(&object), key, size, stored_length: 0 }, object.into(), prefix)
    }

    #[test]
    fn frame_or_patch_that_does_not_expand_to_its_size_is_refused() {
        let plaintext = b"easting,northing\n".repeat(100);
        for prefix in [None, Some(&plaintext[..])] {
            let frame = compress_bytes(&plaintext, prefix).unwrap();
            assert_eq!(decode_frame(&frame, 1700, prefix).unwrap(), plaintext);
            for size in [1699, 1701, u64::MAX] {
                assert!(matches!(decode_frame(&frame, size, prefix), Err(ContentError::Corrupt(_))), "size {size}");
            }
        }
        let frame = compress_bytes(&vec![0; 3 << 20], None).unwrap();
        assert!(matches!(decode_frame(&frame, 3 << 20, None), Err(ContentError::Corrupt(_))));
    }

    #[test]
    fn long_chunk_is_compressed_if_any_sixteenth_of_it_is_compressible() {
        let mut noise = vec![0; 1 << 20];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        let get_stored_length = |plaintext| encrypt_chunk(plaintext, SecretKey::generate()).1.len();
        assert_eq!(get_stored_length(noise.clone()), noise.len() + TAG_LENGTH);
        for offset in [0, 1, 300_000, 15 << 16] {
            let mut plaintext = noise.clone();
            plaintext[offset..][..1 << 16].fill(0);
            assert!(get_stored_length(plaintext) < noise.len() - 60_000, "offset {offset}");
        }
        // Only repetitions shorten this one.
        assert!(get_stored_length(noise[..10_000].repeat(100)) < 20_000);
    }

    #[test]
    fn chunk_is_in_a_requested_stripe_and_the_same_for_the_same_secret() {
        let (plaintext, stripes) = (b"easting".to_vec(), StripeSet(0x5555_5555_5555_5555));
        for seed in 0..20 {
            let secret = || KeySource::Derived(SecretKey::from_bytes([seed; 32]));
            let (chunk, object) = encrypt_changed_chunk(plaintext.clone(), None, secret(), stripes);
            assert!(stripes.contains(StripeSet::get_stripe(ObjectId::compute(&object))));
            assert_eq!(encrypt_changed_chunk(plaintext.clone(), None, secret(), stripes).1, object);
            assert_eq!(decode_layer(&chunk.list_layers()[0], object, None).unwrap(), plaintext);
        }
    }

    #[test]
    fn fuzz_chunk_and_patch() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let Some((&size, frame)) = bytes.split_first() else { return };
            for prefix in [None, Some(bytes)] {
                if let Ok(plaintext) = decode_frame(frame, size.into(), prefix) {
                    assert_eq!(plaintext.len(), usize::from(size));
                }
            }
        });
    }
}

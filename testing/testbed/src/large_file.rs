//! A pseudorandom file that is generated and verified as a stream, in constant memory.

use anyhow::{Result, ensure};

use crate::client::Body;

const BLOCK_BYTES: u64 = 256 << 10;

/// The content of a file that may be larger than memory.
#[derive(Clone)]
pub(crate) struct LargeFile {
    pub size: u64,
    generator: blake3::OutputReader,
}

impl LargeFile {
    /// Generates new content of `size` bytes.
    pub fn generate(size: u64) -> Self {
        Self::from_seed(size, rand::random())
    }

    /// Returns the `size` bytes that `seed` determines, so that another process can verify them.
    pub fn from_seed(size: u64, seed: u64) -> Self {
        Self { size, generator: blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof() }
    }

    /// Returns the content as a streaming body.
    pub fn to_body(&self) -> Body {
        let Self { size, mut generator } = self.clone();
        let blocks = (0..size).step_by(BLOCK_BYTES as usize).map(move |offset| {
            let mut block = vec![0; BLOCK_BYTES.min(size - offset) as usize];
            generator.fill(&mut block);
            std::io::Result::Ok(block)
        });
        Body::wrap_stream(futures::stream::iter(blocks))
    }

    /// Compares every byte of the body of `response` with the content.
    pub async fn verify_response(&self, mut response: reqwest::Response) -> Result<()> {
        let (mut generator, mut offset, mut expected) = (self.generator.clone(), 0, Vec::new());
        while let Some(block) = response.chunk().await? {
            expected.resize(block.len(), 0);
            generator.fill(&mut expected);
            ensure!(block == expected, "the {} bytes at offset {offset} differ", block.len());
            offset += block.len() as u64;
        }
        ensure!(offset == self.size, "read {offset} bytes, expected {}", self.size);
        Ok(())
    }
}

//! Splits content into tokens, leaving out what a program rewrites in every save.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{Cursor, Read};

use flate2::bufread::MultiGzDecoder;
use roxmltree::{Document, ParsingOptions};
use zip::ZipArchive;

use crate::compression::GZIP_MAGIC;

/// The bound on the sum of an archive's decompressed members.
const MAX_EXTRACTED_BYTES: u64 = 16 << 20;
const MAX_TOKEN_COUNT: usize = 4 << 20;
const BINARY_TOKEN_BYTES: usize = 16;
const ELEMENT_BIT: u64 = 1 << 63;
/// A member that only an OpenDocument or Office Open XML file has.
const OFFICE_MEMBER_NAMES: [&str; 2] = ["mimetype", "[Content_Types].xml"];
/// The members of such a file that hold times, counters, the cursor position and previews.
const VOLATILE_MEMBER_PREFIXES: [&str; 5] = ["meta.xml", "settings.xml", "layout-cache", "Thumbnails/", "docProps/"];

/// Returns the hash of each token of `content`, or `None` if it exceeds a limit or is a damaged archive.
pub(super) fn split_tokens(content: &[u8]) -> Option<Vec<u64>> {
    let mut tokens = Tokens(Vec::new());
    match ZipArchive::new(Cursor::new(content)) {
        _ if content.starts_with(GZIP_MAGIC) => {
            let mut extracted = Vec::new();
            MultiGzDecoder::new(content).take(MAX_EXTRACTED_BYTES + 1).read_to_end(&mut extracted).ok()?;
            (extracted.len() as u64 <= MAX_EXTRACTED_BYTES).then(|| tokens.add_file(&extracted, false))??;
        }
        Ok(archive) => tokens.add_archive(archive)?,
        Err(_) => tokens.add_file(content, false)?,
    }
    Some(tokens.0)
}

/// Returns whether `token` is more than a punctuation mark or a line end, which are stored as their byte.
pub(super) fn is_word(token: u64) -> bool {
    token > u8::MAX.into()
}

/// Returns whether `token` is the name of an XML element.
pub(super) fn is_element(token: u64) -> bool {
    token & ELEMENT_BIT != 0
}

fn hash_token(token: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    token.hash(&mut hasher);
    hasher.finish() & !ELEMENT_BIT
}

struct Tokens(Vec<u64>);

impl Tokens {
    fn add_token(&mut self, token: impl Hash) -> Option<()> {
        self.push_token(hash_token(token))
    }

    fn push_token(&mut self, token: u64) -> Option<()> {
        (self.0.len() < MAX_TOKEN_COUNT).then(|| self.0.push(token))
    }

    /// Adds each word, and each byte between words except for blanks.
    fn add_text(&mut self, text: &[u8]) -> Option<()> {
        let is_letter = |byte: &u8| byte.is_ascii_alphanumeric() || !byte.is_ascii();
        text.chunk_by(|left, right| is_letter(left) && is_letter(right)).try_for_each(|token| match token {
            [b' ' | b'\t'] => Some(()),
            [byte] if !is_letter(byte) => self.push_token((*byte).into()),
            word => self.add_token(word),
        })
    }

    fn add_file(&mut self, content: &[u8], is_office_member: bool) -> Option<()> {
        let options = ParsingOptions { allow_dtd: true, ..ParsingOptions::default() };
        match str::from_utf8(content).ok().and_then(|text| Document::parse_with_options(text, options).ok()) {
            Some(document) => self.add_xml(&document, is_office_member),
            None if content.contains(&0) => {
                content.chunks(BINARY_TOKEN_BYTES).try_for_each(|block| self.add_token(block))
            }
            None => self.add_text(content),
        }
    }

    /// Office programs renumber their styles in each save, so only their text counts. Elsewhere, the attributes of the
    /// root describe the save itself, and the order of attributes may be random.
    fn add_xml(&mut self, document: &Document, is_text_only: bool) -> Option<()> {
        for node in document.root_element().descendants().skip(1) {
            if node.is_element() && !is_text_only {
                let mut attributes: Vec<_> = node.attributes().map(|item| (item.name(), item.value())).collect();
                attributes.sort_unstable();
                self.push_token(hash_token(node.tag_name().name()) | ELEMENT_BIT)?;
                attributes.iter().try_for_each(|attribute| self.add_token(attribute))?;
            } else if let Some(text) = node.text().filter(|_| !node.is_element()) {
                self.add_text(text.trim().as_bytes())?;
            }
        }
        Some(())
    }

    fn add_archive(&mut self, mut archive: ZipArchive<Cursor<&[u8]>>) -> Option<()> {
        let is_office = OFFICE_MEMBER_NAMES.iter().any(|name| archive.index_for_name(name).is_some());
        let mut remaining_bytes = MAX_EXTRACTED_BYTES;
        for index in 0..archive.len() {
            let member = archive.by_index(index).ok()?;
            if is_office
                && VOLATILE_MEMBER_PREFIXES.iter().any(|prefix| member.name_raw().starts_with(prefix.as_bytes()))
            {
                continue;
            }
            let mut content = Vec::new();
            let length = member.take(remaining_bytes + 1).read_to_end(&mut content).ok()?;
            remaining_bytes = remaining_bytes.checked_sub(length as u64)?;
            self.add_file(&content, is_office)?;
        }
        Some(())
    }
}

//! The reply to a bulk read: a line of JSON with a version object or `null` for each file, and then their contents.

use bytes::Bytes;
use meshdrive_core::interface::{FileContent, VersionInfo};

/// The route of [`meshdrive_core::interface::Drive::read_files`]. Its `GET` has the files as a JSON body. A `POST` only
/// prefetches them.
pub const BULK_READ_ROUTE: &str = "/internal/contents";

/// Returns the frames of the reply.
pub fn encode_contents(contents: Vec<Option<FileContent>>) -> Vec<Bytes> {
    let versions = Vec::from_iter(contents.iter().map(|content| Some(&content.as_ref()?.info)));
    let mut line = serde_json::to_vec(&versions).expect("a version has only text keys");
    line.push(b'\n');
    [line.into()].into_iter().chain(contents.into_iter().flatten().map(|content| content.bytes)).collect()
}

/// Returns `None` unless `body` is a complete reply.
pub fn decode_contents(mut body: Bytes) -> Option<Vec<Option<FileContent>>> {
    let line = body.split_to(body.iter().position(|byte| *byte == b'\n')? + 1);
    let versions: Vec<Option<VersionInfo>> = serde_json::from_slice(&line).ok()?;
    let byte_count = versions.iter().flatten().try_fold(0_u64, |sum, info| sum.checked_add(info.size))?;
    (byte_count == body.len() as u64).then_some(())?;
    let mut take_content = |info: VersionInfo| FileContent { bytes: body.split_to(info.size as usize), info };
    Some(versions.into_iter().map(|info| info.map(&mut take_content)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_whole_reply_decodes() {
        let create_content = |bytes: &'static [u8]| {
            let info = VersionInfo { size: bytes.len() as u64, ..VersionInfo::default() };
            Some(FileContent { info, bytes: Bytes::from_static(bytes) })
        };
        let contents = vec![create_content(b"a\nb"), None, create_content(b""), create_content(b"cd")];
        let body = Bytes::from(encode_contents(contents.clone()).concat());
        assert_eq!(decode_contents(body.clone()), Some(contents));
        assert!((0..body.len()).all(|length| decode_contents(body.slice(..length)).is_none()));
    }

    #[test]
    fn fuzz_contents() {
        bolero::check!().for_each(|bytes: &[u8]| _ = decode_contents(Bytes::copy_from_slice(bytes)));
    }
}

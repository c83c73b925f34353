//! The syntax of the `If` header (RFC 4918, section 10.4).

use meshdrive_core::path::DrivePath;

use crate::webdav::urls::decode_url;

/// Each list may cost one lookup on the drive.
const MAX_LIST_COUNT: usize = 256;

/// The header is true if it has no list, or if all conditions of one list are true.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct IfHeader(pub(crate) Vec<ConditionList>);

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct ConditionList {
    /// `None` stands for the path of the request.
    pub(crate) path: Option<DrivePath>,
    pub(crate) conditions: Vec<Condition>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Condition {
    pub(crate) is_negated: bool,
    pub(crate) operand: Operand,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Operand {
    LockToken(String),
    Etag(String),
}

impl IfHeader {
    pub(crate) fn parse_text(mut text: &str) -> Option<Self> {
        let (mut lists, mut path) = (Vec::new(), None);
        while !text.is_empty() && lists.len() < MAX_LIST_COUNT {
            if let Some(url) = take_delimited(&mut text, '<', '>') {
                path = Some(decode_url(&url).ok()?);
            }
            text = text.strip_prefix('(')?.trim_start();
            let mut conditions = vec![take_condition(&mut text)?];
            while !text.starts_with(')') {
                conditions.push(take_condition(&mut text)?);
            }
            text = text[1..].trim_start();
            lists.push(ConditionList { path: path.clone(), conditions });
        }
        text.is_empty().then_some(Self(lists))
    }

    /// A token counts as submitted wherever it occurs in the header.
    pub(crate) fn contains_token(&self, token: &str) -> bool {
        let mut conditions = self.0.iter().flat_map(|list| &list.conditions);
        conditions.any(|condition| matches!(&condition.operand, Operand::LockToken(submitted) if submitted == token))
    }
}

fn take_condition(text: &mut &str) -> Option<Condition> {
    let is_negated = text.get(..3).is_some_and(|word| word.eq_ignore_ascii_case("not"));
    if is_negated {
        *text = text[3..].trim_start();
    }
    let token = take_delimited(text, '<', '>').map(Operand::LockToken);
    Some(Condition { is_negated, operand: token.or_else(|| take_delimited(text, '[', ']').map(Operand::Etag))? })
}

fn take_delimited(text: &mut &str, opening: char, closing: char) -> Option<String> {
    let (content, remainder) = text.strip_prefix(opening)?.split_once(closing)?;
    *text = remainder.trim_start();
    Some(content.trim().to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &str = r#"<http://host/dav/a> (<urn:x> ["é"]) ( Not<DAV:no-lock>)"#;

    #[test]
    fn tag_applies_to_all_following_lists() {
        let header = IfHeader::parse_text(HEADER).unwrap();
        assert!(header.contains_token("urn:x") && !header.contains_token("urn:y"));
        assert_eq!(header.0[0].conditions[1], Condition { is_negated: false, operand: Operand::Etag("\"é\"".into()) });
        let conditions = vec![Condition { is_negated: true, operand: Operand::LockToken("DAV:no-lock".into()) }];
        assert_eq!(header.0[1], ConditionList { path: "a".parse().ok(), conditions });
    }

    #[test]
    fn only_substrings_with_complete_lists_parse() {
        for (start, _) in HEADER.char_indices() {
            for (length, _) in HEADER[start..].char_indices().skip(1) {
                let text = &HEADER[start..start + length];
                assert!(IfHeader::parse_text(text).is_none() || text.trim_end().ends_with(')'), "{text}");
            }
        }
        assert_eq!(IfHeader::parse_text("()"), None);
        assert_eq!(IfHeader::parse_text(&"(<a>)".repeat(MAX_LIST_COUNT + 1)), None);
    }

    #[test]
    fn fuzz_if_header() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let IfHeader(lists) = IfHeader::parse_text(&String::from_utf8_lossy(bytes)).unwrap_or_default();
            assert!(lists.len() <= MAX_LIST_COUNT && lists.iter().all(|list| !list.conditions.is_empty()));
        });
    }
}

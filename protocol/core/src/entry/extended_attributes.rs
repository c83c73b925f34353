//! The named values that a version carries beside its content, such as DOS attributes and small alternate streams.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The limit for the names and values of one version together. Every head carries them to every server.
pub const MAX_EXTENDED_ATTRIBUTE_BYTES: usize = 4096;
/// As on Linux.
const MAX_NAME_BYTES: usize = 255;

/// Why extended attributes cannot be stored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExtendedAttributeError {
    /// The name is empty, too long, or has a NUL.
    #[error("the name {0:?} of an extended attribute must have 1 to {MAX_NAME_BYTES} bytes and no NUL")]
    InvalidName(String),
    /// The value of this name cannot be decoded.
    #[error("the value of the extended attribute {0:?} is not hexadecimal")]
    InvalidValue(String),
    /// The names and values have this many bytes.
    #[error("the extended attributes have {0} bytes, and the limit is {MAX_EXTENDED_ATTRIBUTE_BYTES}")]
    TooLarge(usize),
}

/// Values in hexadecimal, by name. The names and the decoded values have at most 4,096 bytes together.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "BTreeMap<String, String>", into = "BTreeMap<String, String>")]
#[schema(value_type = BTreeMap<String, String>)]
pub struct ExtendedAttributes(pub(super) Vec<(String, Bytes)>);

impl ExtendedAttributes {
    /// Returns whether there is no attribute.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the names in ascending order.
    pub fn iterate_names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(name, _)| name.as_str())
    }

    /// Returns the value of `name`.
    pub fn get_value(&self, name: &str) -> Option<&Bytes> {
        self.0.iter().find(|(other_name, _)| other_name == name).map(|(_, value)| value)
    }

    /// Returns these attributes with `value` for `name`, or without `name` if `value` is `None`.
    pub fn with_value(&self, name: &str, value: Option<Bytes>) -> Result<Self, ExtendedAttributeError> {
        let mut values = BTreeMap::from_iter(self.0.iter().filter(|(other_name, _)| other_name != name).cloned());
        values.extend(value.map(|value| (name.to_owned(), value)));
        Self::from_values(values)
    }

    fn from_values(values: BTreeMap<String, Bytes>) -> Result<Self, ExtendedAttributeError> {
        let is_invalid = |name: &&String| !(1..=MAX_NAME_BYTES).contains(&name.len()) || name.contains('\0');
        if let Some(name) = values.keys().find(is_invalid) {
            return Err(ExtendedAttributeError::InvalidName(name.clone()));
        }
        match values.iter().map(|(name, value)| name.len() + value.len()).sum() {
            ..=MAX_EXTENDED_ATTRIBUTE_BYTES => Ok(Self(values.into_iter().collect())),
            byte_count => Err(ExtendedAttributeError::TooLarge(byte_count)),
        }
    }
}

impl TryFrom<BTreeMap<String, String>> for ExtendedAttributes {
    type Error = ExtendedAttributeError;

    fn try_from(texts: BTreeMap<String, String>) -> Result<Self, Self::Error> {
        let decode_value = |(name, text)| match hex::decode(text) {
            Ok(value) => Ok((name, value.into())),
            Err(_) => Err(ExtendedAttributeError::InvalidValue(name)),
        };
        Self::from_values(texts.into_iter().map(decode_value).collect::<Result<_, _>>()?)
    }
}

impl From<ExtendedAttributes> for BTreeMap<String, String> {
    fn from(attributes: ExtendedAttributes) -> Self {
        attributes.0.into_iter().map(|(name, value)| (name, hex::encode(value))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_counts_names_and_values_and_a_replaced_value_once() {
        let create_value = |length| Some(Bytes::from(vec![7; length]));
        let full =
            ExtendedAttributes::default().with_value("a", create_value(MAX_EXTENDED_ATTRIBUTE_BYTES - 1)).unwrap();
        assert_eq!(full.with_value("a", create_value(MAX_EXTENDED_ATTRIBUTE_BYTES - 1)).as_ref(), Ok(&full));
        let expected_error = ExtendedAttributeError::TooLarge(MAX_EXTENDED_ATTRIBUTE_BYTES + 1);
        assert_eq!(full.with_value("b", create_value(0)), Err(expected_error));
        assert_eq!(full.with_value("a", None), Ok(ExtendedAttributes::default()));
    }

    #[test]
    fn text_form_is_validated() {
        let parse = |name: &str, text: &str| ExtendedAttributes::try_from(BTreeMap::from([(name.into(), text.into())]));
        assert_eq!(parse("user.a", "00FF").unwrap().get_value("user.a").unwrap()[..], [0, 255]);
        assert_eq!(parse("user.a", "0"), Err(ExtendedAttributeError::InvalidValue("user.a".into())));
        for name in ["", "a\0", &"a".repeat(MAX_NAME_BYTES + 1)] {
            assert_eq!(parse(name, ""), Err(ExtendedAttributeError::InvalidName(name.into())));
        }
    }
}

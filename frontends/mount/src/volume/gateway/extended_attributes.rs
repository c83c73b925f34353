//! Extended attributes, in which Samba stores DOS attributes, creation times and alternate streams.

use std::ffi::OsStr;
use std::sync::Arc;

use bytes::Bytes;
use fuser::Errno;
use meshdrive_core::entry::{ExtendedAttributeError, ExtendedAttributes};

use crate::error::MountResult;
use crate::inodes::Inode;
use crate::volume::{AttributeChanges, Volume};

/// The attribute that names the holder of a file's lease.
const LEASE_ATTRIBUTE: &str = "user.meshdrive.lease";
/// The same as the stream `meshdrive.lease`. Samba's `streams_xattr` expects a NUL after its content.
const LEASE_STREAM_ATTRIBUTE: &str = "user.DosStream.meshdrive.lease:$DATA";

impl Inode {
    pub fn get_extended_attributes(&self) -> ExtendedAttributes {
        let state = self.state.lock();
        let saved_attributes = state.saved.as_ref().map(|saved| &saved.extended_attributes);
        state.changed_extended_attributes.as_ref().or(saved_attributes).cloned().unwrap_or_default()
    }
}

impl Volume {
    /// Only a gateway stores attributes, and only those of the `user` namespace.
    fn parse_attribute_name<'a>(&self, name: &'a OsStr) -> Result<&'a str, Errno> {
        name.to_str().filter(|name| self.is_gateway() && name.starts_with("user.")).ok_or(Errno::ENOTSUP)
    }

    pub async fn read_extended_attribute(&self, inode: &Inode, name: &OsStr) -> MountResult<Vec<u8>> {
        if name == LEASE_ATTRIBUTE {
            return Ok(self.describe_lease_holder(&inode.get_path()).await?.into_bytes());
        }
        match self.parse_attribute_name(name)? {
            LEASE_STREAM_ATTRIBUTE => {
                Ok((self.describe_lease_holder(&inode.get_path()).await? + "\r\n\0").into_bytes())
            }
            name => Ok(inode.get_extended_attributes().get_value(name).ok_or(Errno::ENODATA)?.to_vec()),
        }
    }

    /// Sets the attribute `name` to `value`, or removes it. `must_exist` is a precondition. It is saved as a mode is.
    pub async fn change_extended_attribute(
        &self,
        thread_id: u32,
        inode: &Arc<Inode>,
        (name, value): (&OsStr, Option<&[u8]>),
        must_exist: Option<bool>,
    ) -> Result<(), Errno> {
        let (name, old_attributes) = (self.parse_attribute_name(name)?, inode.get_extended_attributes());
        match (must_exist, old_attributes.get_value(name)) {
            _ if [LEASE_ATTRIBUTE, LEASE_STREAM_ATTRIBUTE].contains(&name) => return Err(Errno::EPERM),
            (Some(true), None) => return Err(Errno::ENODATA),
            (Some(false), Some(_)) => return Err(Errno::EEXIST),
            _ => {}
        }
        let attributes = old_attributes.with_value(name, value.map(Bytes::copy_from_slice)).map_err(|error| {
            tracing::warn!("{name:?} of {:?} is not stored: {error}", inode.get_path().as_str());
            if matches!(error, ExtendedAttributeError::TooLarge(_)) { Errno::ENOSPC } else { Errno::EINVAL }
        })?;
        if attributes == old_attributes {
            return Ok(());
        }
        let changes = AttributeChanges { extended_attributes: Some(attributes), ..AttributeChanges::default() };
        self.handle_setattr(thread_id, inode, None, changes, false).await
    }
}

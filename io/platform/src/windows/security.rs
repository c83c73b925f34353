//! Owners and access control lists.

use std::ffi::c_void;
use std::io;
use std::os::windows::io::{AsHandle, AsRawHandle, FromRawHandle, OwnedHandle};
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::LocalFree;
use windows_sys::Win32::Security::Authorization::{
    ConvertSidToStringSidA, ConvertStringSecurityDescriptorToSecurityDescriptorW, GetSecurityInfo, SDDL_REVISION_1,
    SE_KERNEL_OBJECT,
};
use windows_sys::Win32::Security::{
    GetTokenInformation, OWNER_SECURITY_INFORMATION, PSID, SECURITY_ATTRIBUTES, TOKEN_INFORMATION_CLASS, TOKEN_QUERY,
    TokenOwner, TokenUser,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

use super::ffi::{check_error_code, check_result, encode_text};

/// Memory that the system allocated with `LocalAlloc`, or null.
struct LocalAllocation(*mut c_void);

impl Drop for LocalAllocation {
    fn drop(&mut self) {
        // SAFETY: this value owns the allocation, and `LocalFree` accepts null.
        unsafe { LocalFree(self.0) };
    }
}

/// Calls `create_object` with attributes that give access only to this user and the system, whatever the parent allows.
///
/// The entries of a directory inherit that.
pub(super) fn create_private_object<T>(
    create_object: impl FnOnce(&mut SECURITY_ATTRIBUTES) -> io::Result<T>,
) -> io::Result<T> {
    let user = get_token_sid(TokenUser)?;
    let definition = encode_text(format!("O:{user}D:P(A;OICI;FA;;;{user})(A;OICI;FA;;;SY)"))?;
    let mut descriptor = LocalAllocation(null_mut());
    // SAFETY: `definition` ends with NUL, and the size is optional.
    check_result(unsafe {
        ConvertStringSecurityDescriptorToSecurityDescriptorW(
            definition.as_ptr(),
            SDDL_REVISION_1,
            &mut descriptor.0,
            null_mut(),
        )
    })?;
    let length = size_of::<SECURITY_ATTRIBUTES>() as u32;
    create_object(&mut SECURITY_ATTRIBUTES { nLength: length, lpSecurityDescriptor: descriptor.0, bInheritHandle: 0 })
}

/// Returns whether the user of this process owns `object`. The files of an elevated process belong to the administrators.
pub fn is_owned_by_user(object: &impl AsHandle) -> io::Result<bool> {
    let (handle, mut owner, mut descriptor) =
        (object.as_handle().as_raw_handle(), null_mut(), LocalAllocation(null_mut()));
    let (kind, parts) = (SE_KERNEL_OBJECT, OWNER_SECURITY_INFORMATION);
    // SAFETY: the handle is open, and the parts that are not requested need no pointer.
    check_error_code(unsafe {
        GetSecurityInfo(handle, kind, parts, &mut owner, null_mut(), null_mut(), null_mut(), &mut descriptor.0)
    })?;
    if owner.is_null() {
        return Ok(false);
    }
    // SAFETY: `owner` points into `descriptor`.
    let owner = unsafe { format_sid(owner) }?;
    Ok(owner == get_token_sid(TokenUser)? || owner == get_token_sid(TokenOwner)?)
}

/// Returns the security identifier of this process for `class`, which is `TokenUser` or `TokenOwner`.
fn get_token_sid(class: TOKEN_INFORMATION_CLASS) -> io::Result<String> {
    // Both structures begin with a pointer to the identifier, which follows them and has at most 68 bytes.
    let (mut token, mut buffer, mut length) = (null_mut(), [null_mut::<c_void>(); 32], 0);
    // SAFETY: the token is owned once it is open, the buffer has the stated size, and its first word points into it.
    unsafe {
        check_result(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let (token, size) = (OwnedHandle::from_raw_handle(token), size_of_val(&buffer) as u32);
        check_result(GetTokenInformation(token.as_raw_handle(), class, buffer.as_mut_ptr().cast(), size, &mut length))?;
        format_sid(buffer[0])
    }
}

/// # Safety
///
/// `sid` must point to a security identifier.
unsafe fn format_sid(sid: PSID) -> io::Result<String> {
    let mut text = LocalAllocation(null_mut());
    // SAFETY: after a successful call, `text` is a NUL-terminated string.
    unsafe {
        check_result(ConvertSidToStringSidA(sid, (&raw mut text.0).cast()))?;
        Ok(std::ffi::CStr::from_ptr(text.0.cast()).to_string_lossy().into_owned())
    }
}

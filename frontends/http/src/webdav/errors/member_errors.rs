//! The errors on the members of a directory tree, which RFC 4918 reports with status 207.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use html_escape::encode_text;
use meshdrive_core::interface::{DriveError, FileKind};
use meshdrive_core::path::DrivePath;

use crate::webdav::errors::{DavError, DavResult, convert_error};
use crate::webdav::urls::encode_url_path;
use crate::webdav::xml::{DECLARATION, MULTISTATUS_END, MULTISTATUS_START, build_xml_response};

/// After this many errors, no further member is started.
const MAX_ERROR_COUNT: usize = 1000;

#[derive(Debug, Default)]
pub(crate) struct MemberErrors(Vec<(DrivePath, FileKind, DriveError)>);

impl MemberErrors {
    pub(crate) fn add_error(&mut self, path: DrivePath, kind: FileKind, error: DriveError) {
        self.0.push((path, kind, error));
    }

    /// Returns whether to stop: at the bound, or after an error for which each further member would wait too.
    pub(crate) fn is_final(&self) -> bool {
        let is_outage = |error| matches!(error, &DriveError::Unavailable(_) | &DriveError::OutcomeUnknown);
        self.0.len() >= MAX_ERROR_COUNT || self.0.iter().any(|(_, _, error)| is_outage(error))
    }

    /// Returns whether `directory` or a path below it has an error.
    pub(crate) fn affects_directory(&self, directory: &DrivePath) -> bool {
        self.0.iter().any(|(path, ..)| path.starts_with(directory))
    }

    pub(crate) fn take_first_error(&mut self) -> Result<(), DriveError> {
        self.0.drain(..).next().map_or(Ok(()), |(_, _, error)| Err(error))
    }

    /// An error on `root` alone is reported with its own status.
    pub(crate) fn into_result(mut self, root: &DrivePath) -> DavResult<()> {
        match &self.0[..] {
            [] => Ok(()),
            [(path, ..)] if path == root => Err(self.0.remove(0).2.into()),
            _ => Err(DavError::Members(self)),
        }
    }
}

impl IntoResponse for MemberErrors {
    fn into_response(self) -> Response {
        let format_error = |(path, kind, error)| {
            let (href, problem) = (encode_url_path(&path, kind), convert_error(error));
            // XML cannot represent the control characters that a name may have.
            let detail = problem.detail.replace(char::is_control, "\u{fffd}");
            format!(
                "<D:response><D:href>{href}</D:href><D:status>HTTP/1.1 {} {}</D:status>\
                 <D:responsedescription>{}</D:responsedescription></D:response>\n",
                problem.status,
                problem.title,
                encode_text(&detail)
            )
        };
        let responses: String = self.0.into_iter().map(format_error).collect();
        build_xml_response(
            StatusCode::MULTI_STATUS,
            [DECLARATION, MULTISTATUS_START, &responses, MULTISTATUS_END].concat(),
        )
    }
}

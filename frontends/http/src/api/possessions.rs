//! Records the reads and saves of the API's clients in the peer's [`PossessionStore`], and answers queries of it.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::header;
use axum::http::request::Parts;
use meshdrive_client::{Interface, PossessionQuery, PossessionStore};
use meshdrive_core::interface::VersionInfo;

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::JsonBody;

/// The store, and the interface from which the request comes.
pub struct ClientPossessions {
    store: Option<Arc<PossessionStore>>,
    interface: Interface,
}

impl FromRequestParts<Backend> for ClientPossessions {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, backend: &Backend) -> Result<Self, Infallible> {
        let user_agent = parts.headers.get(header::USER_AGENT).map_or(&[][..], |value| value.as_bytes());
        Ok(Self { store: backend.possessions.clone(), interface: Interface::from_user_agent(user_agent) })
    }
}

impl ClientPossessions {
    pub fn record_read(&self, version: &VersionInfo) {
        self.store.iter().for_each(|store| store.record_read(self.interface, version));
    }

    /// `is_replacement` says that the client has sent the whole content of `version`.
    pub fn record_write(&self, version: VersionInfo, is_replacement: bool) -> VersionInfo {
        match &self.store {
            Some(store) if is_replacement => store.record_save(self.interface, &version),
            Some(store) => store.record_change(self.interface, &version),
            None => {}
        }
        version
    }
}

pub async fn find_possession(
    State(backend): State<Backend>,
    ClientPossessions { store, interface }: ClientPossessions,
    JsonBody(query): JsonBody<PossessionQuery>,
) -> ApiResult<Json<Option<String>>> {
    let Some(store) = store else { return Ok(Json(None)) };
    Ok(Json(store.find_older_version(&*backend.drive, interface, &query).await?))
}

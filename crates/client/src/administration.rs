//! The route of each [`Administration`] method.

use std::time::Duration;

use async_trait::async_trait;
use meshdrive_api::wire::{EmptyReply, MemberList, PeerList, RoleChange, encode_segment};
use meshdrive_drive::{
    Administration, DriveResult, Invitation, InvitationRequest, KeyRotation, MemberInfo, PeerInfo, RemovalRequest,
    Role, Status,
};
use reqwest::Method;

use crate::HttpDrive;
use crate::call::{Call, convert_error};

#[async_trait]
impl Administration for HttpDrive {
    async fn get_status(&self) -> DriveResult<Status> {
        Call::new(self, Method::GET, "/v1/status").receive_json().await
    }

    async fn render_metrics(&self) -> DriveResult<String> {
        let response = Call::new(self, Method::GET, "/metrics").receive_response().await?;
        response.text().await.map_err(|error| convert_error(self, false, &error))
    }

    async fn list_members(&self) -> DriveResult<Vec<MemberInfo>> {
        Ok(Call::new(self, Method::GET, "/v1/members").receive_json::<MemberList>().await?.members)
    }

    async fn list_peers(&self) -> DriveResult<Vec<PeerInfo>> {
        Ok(Call::new(self, Method::GET, "/v1/peers").receive_json::<PeerList>().await?.peers)
    }

    async fn create_invitation(&self, request: InvitationRequest, timeout: Duration) -> DriveResult<Invitation> {
        Call::new(self, Method::POST, "/v1/invitations").with_json(&request).with_timeout(timeout).receive_json().await
    }

    async fn set_role(&self, member: &str, role: Role, timeout: Duration) -> DriveResult<KeyRotation> {
        let call = Call::new(self, Method::PUT, &format!("/v1/members/{}/role", encode_segment(member)));
        call.with_json(&RoleChange { role }).with_timeout(timeout).receive_json().await
    }

    async fn remove_access(&self, request: RemovalRequest, timeout: Duration) -> DriveResult<KeyRotation> {
        Call::new(self, Method::POST, "/v1/removals").with_json(&request).with_timeout(timeout).receive_json().await
    }

    async fn set_draining(&self, peer: &str, draining: bool, timeout: Duration) -> DriveResult<()> {
        let method = if draining { Method::PUT } else { Method::DELETE };
        let call = Call::new(self, method, &format!("/v1/peers/{}/drain", encode_segment(peer)));
        call.with_timeout(timeout).receive_json::<EmptyReply>().await.map(drop)
    }
}

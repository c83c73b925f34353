//! Routes each [`Administration`] operation to the component that performs it.

use std::time::Duration;

use async_trait::async_trait;
use meshdrive_drive::{
    Administration, DriveResult, Invitation, InvitationRequest, KeyRotation, MemberInfo, PeerInfo, RemovalRequest,
    Role, Status,
};

use crate::Node;

#[async_trait]
impl Administration for Node {
    async fn get_status(&self) -> DriveResult<Status> {
        Ok(self.build_status().await)
    }

    async fn render_metrics(&self) -> DriveResult<String> {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.metrics).expect("writing to a String cannot fail");
        Ok(text)
    }

    async fn list_members(&self) -> DriveResult<Vec<MemberInfo>> {
        Ok(self.membership.list_members())
    }

    async fn list_peers(&self) -> DriveResult<Vec<PeerInfo>> {
        Ok(self.membership.list_peers())
    }

    async fn create_invitation(&self, request: InvitationRequest, timeout: Duration) -> DriveResult<Invitation> {
        self.membership.create_invitation(request, timeout).await
    }

    async fn set_role(&self, member: &str, role: Role, timeout: Duration) -> DriveResult<KeyRotation> {
        self.membership.set_role(member, role, timeout).await
    }

    async fn remove_access(&self, request: RemovalRequest, timeout: Duration) -> DriveResult<KeyRotation> {
        self.membership.remove_access(request, timeout).await
    }

    async fn set_draining(&self, peer: &str, draining: bool, timeout: Duration) -> DriveResult<()> {
        self.membership.set_draining(peer, draining, timeout).await
    }
}

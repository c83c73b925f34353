//! `web`: serves the web page for a peer that need not have a TCP listener of its own.

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Args;
use meshdrive_core::interface::Administration;
use meshdrive_http::api::{Backend, Tokens, create_router, forward_tree_changes, serve_tcp};
use tokio::net::TcpListener;

use crate::session::Session;

#[derive(Args)]
pub struct WebArguments {
    /// The port on 127.0.0.1 [default: a free one]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
}

pub async fn serve_web_page(session: &Session, WebArguments { port }: WebArguments) -> Result<()> {
    session.drive.get_status().await?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))
        .await
        .with_context(|| format!("cannot listen on port {port}"))?;
    // The link stays in the browser's history, so it has a token that ends with this process, not the peer's.
    let token = format!("{:032x}", rand::random::<u128>());
    let url = format!("http://{}/#token={token}", listener.local_addr()?);
    session.format.print_result(&serde_json::json!({"url": url}), format!("Open {url} (Ctrl-C stops serving it)"))?;
    let drive = Arc::new(session.drive.clone());
    let tokens = Tokens { api_token: token, user_tokens: None };
    let router = create_router(Backend { drive: drive.clone(), administration: drive, possessions: None });
    match serve_tcp(listener, &tokens, forward_tree_changes(router, session.drive.clone())).await {}
}

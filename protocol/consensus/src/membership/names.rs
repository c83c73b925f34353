//! Finds the sites, volumes and principals that a request names.

use std::collections::BTreeSet;

use meshdrive_core::access::{EVERYONE, Principal};
use meshdrive_core::ids::SiteId;
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::path::DrivePath;
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Volume;
use meshdrive_roster::{find_group, find_member, find_site, is_same_name};

use crate::membership::service::describe_unknown_name;

pub(crate) fn resolve_site(roster: &Roster, name: &str) -> DriveResult<SiteId> {
    find_site(roster, name).ok_or_else(|| describe_unknown_name("site", name))
}

pub(crate) fn resolve_volume<'a>(roster: &'a Roster, name: &str) -> DriveResult<&'a Volume> {
    find_row(roster, name)?.filter(|volume| !volume.is_deleted).ok_or_else(|| describe_unknown_name("volume", name))
}

pub(crate) fn resolve_principal(roster: &Roster, name: &str) -> DriveResult<Principal> {
    let everyone = is_same_name(name, EVERYONE).then_some(Principal::Everyone);
    match (everyone.or(find_group(roster, name).map(Principal::Group)), find_member(roster, name)) {
        (Some(principal), None) => Ok(principal),
        (None, Some(member)) => Ok(Principal::Member(member)),
        (None, None) => Err(describe_unknown_name("member or group", name)),
        (Some(_), Some(_)) => Err(DriveError::InvalidRequest(format!(
            "{name:?} names both a member and a group; remove that member, and invite it under another name"
        ))),
    }
}

pub(crate) fn resolve_sites(roster: &Roster, names: &[String]) -> DriveResult<BTreeSet<SiteId>> {
    names.iter().map(|name| resolve_site(roster, name)).collect()
}

pub(crate) fn find_row<'a>(roster: &'a Roster, name: &str) -> DriveResult<Option<&'a Volume>> {
    Ok(roster.find_path_volume(&DrivePath::ROOT.join(name)?))
}

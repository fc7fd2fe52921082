//! Says early that a spare could not take over, and not only when it is needed.

use super::Coordinator;
use crate::Member;
use std::collections::BTreeSet;

impl Coordinator {
    pub(super) fn warn_of_unfit_spares(&mut self) {
        let roster = self.members.roster();
        if roster.iter().all(|member| member.features == roster[0].features) {
            return;
        }
        let hosts: BTreeSet<_> = self.record.placement().map(|(_, host)| host.life).collect();
        let (mut kinds, spares): (Vec<&Member>, Vec<_>) =
            roster.iter().partition(|member| hosts.contains(&member.life));
        kinds.sort_by_key(|host| &host.features.0);
        kinds.dedup_by_key(|host| &host.features.0);
        for spare in spares {
            if let Some(host) = kinds.iter().find(|host| !spare.features.cover(&host.features))
                && self.unfit_spares.insert(spare.name.clone())
            {
                self.warn(format!(
                    "spare {} could not take over from {}, whose processor has features that it lacks; \
                     add a spare like {1}",
                    spare.name, host.name
                ));
            }
        }
    }
}

//! Listings that are in order and resume after a key, also from stores that offer neither.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use ledgerline_format::Result;
use object_store::list::{PaginatedListOptions, PaginatedListResult};
use url::Url;

use super::triage::{failure, is_not_implemented};
use super::{Cloud, raw_keys, settings, time};
use crate::{Failure, ListStep, Listed, Surroundings, is_plain_key};

/// How a store lists. A handle never changes its mind, or a listing under way could skip keys.
#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    Resumable,
    /// Azure's emulator ignores where a listing is to start.
    FromTheStart,
    /// S3's directory buckets keep no order, so a folder is listed whole and then sorted.
    Unsorted,
}

/// Whether this is one of S3's directory buckets, by its name.
pub fn is_directory_bucket(url: &Url) -> bool {
    ["--x-s3", "--xa-s3"].iter().any(|it| url.authority().ends_with(it))
}

impl Order {
    /// Empty if only a listing can tell.
    pub fn of(
        url: &Url,
        options: &[(String, String)],
        then: &Surroundings,
    ) -> Result<OnceLock<Self>> {
        Ok(match url.scheme() {
            "s3" | "s3a" if is_directory_bucket(url) => Self::Unsorted.into(),
            "s3" | "s3a" => OnceLock::new(),
            "gs" => Self::Resumable.into(),
            _ if settings::may_be_azurite(options, then)? => Self::FromTheStart.into(),
            _ => Self::Resumable.into(),
        })
    }
}

/// Some objects, and the token for more.
type Page = (Vec<Listed>, Option<String>);

impl Cloud {
    pub(super) async fn list_in_order(
        &self,
        prefix: &str,
        after: Option<&str>,
        token: Option<String>,
    ) -> Result<ListStep, Failure> {
        prefix.strip_suffix('/').map(|folder| self.path(folder)).transpose()?;
        let after = after.filter(|after| *after > prefix);
        if !self.is_unsorted()
            && let Some((listed, token)) = self.page(prefix, after, token).await?
        {
            if !listed.is_sorted_by_key(|it| &it.key) {
                let _ = self.order.set(Order::Unsorted);
            } else if token.is_some() && !listed.is_empty() {
                let _ = self.order.set(Order::Resumable);
            }
            match token {
                _ if self.is_unsorted() => {}
                Some(token) if listed.is_empty() => return Ok(ListStep::Further(token)),
                _ => return Ok(ListStep::Page(listed)),
            }
        }
        self.list_whole(prefix, after).await.map(ListStep::Page)
    }

    pub(super) fn is_unsorted(&self) -> bool {
        self.order.get() == Some(&Order::Unsorted)
    }

    pub(super) async fn folders(&self, prefix: &str) -> Result<Option<Vec<String>>, Failure> {
        if !self.is_unsorted() {
            return Ok(None);
        }
        let (folder, mut tokens) = ([&self.root, prefix].concat(), BTreeSet::new());
        let (mut names, mut page_token) = (Vec::new(), None);
        loop {
            let delimiter = Some("/".into());
            let options = PaginatedListOptions { delimiter, page_token, ..Default::default() };
            let store = self.endpoints().choose(prefix);
            let page = store.store.list_paginated(Some(&folder), options).await;
            let page = store.finish(page.map_err(failure))?;
            // A store that ignores the delimiter gives the objects themselves.
            let objects = page.result.objects.iter().map(|it| it.location.to_string());
            let paths =
                page.result.common_prefixes.iter().map(|it| format!("{it}/")).chain(objects);
            names
                .extend(paths.filter_map(|it| {
                    Some(it.strip_prefix(&folder)?.split_once('/')?.0.to_owned())
                }));
            page_token = page.page_token.filter(|token| !token.is_empty());
            match &page_token {
                None => return Ok(Some(names)),
                Some(token) if tokens.insert(token.clone()) => {}
                Some(_) => {
                    return Err(Failure::Transient("its listing goes in circles".to_owned()));
                }
            }
        }
    }

    async fn list_whole(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        let (mut all, mut token, mut tokens) = (Vec::new(), None, BTreeSet::new());
        while let Some((listed, next)) = self.page(prefix, None, token).await? {
            all.extend(listed.into_iter().filter(|it| Some(&*it.key) > after));
            let Some(next) = next else { break };
            if !tokens.insert(next.clone()) {
                return Err(Failure::Transient("its listing goes in circles".to_owned()));
            }
            token = Some(next);
        }
        all.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        all.dedup_by(|a, b| a.key == b.key);
        Ok(all)
    }

    /// One request. None if the store cannot resume after a key, and so is taken to keep no order.
    async fn page(
        &self,
        prefix: &str,
        after: Option<&str>,
        page_token: Option<String>,
    ) -> Result<Option<Page>, Failure> {
        let folder = Some([&self.root, prefix].concat()).filter(|folder| !folder.is_empty());
        let offset = after.map(|key| [&self.root, key].concat());
        let options = PaginatedListOptions { offset, page_token, ..Default::default() };
        let _turn = self.pool.turn(0).await;
        let store = self.endpoints().choose(prefix);
        let page = match store.store.list_paginated(folder.as_deref(), options).await {
            Err(error)
                if after.is_some()
                    && is_not_implemented(&error)
                    && *self.order.get_or_init(|| Order::Unsorted) == Order::Unsorted =>
            {
                Ok(None)
            }
            page => page.map(Some).map_err(failure),
        };
        store.finish(page)?.map(|page| self.objects_of(page, prefix, after)).transpose()
    }

    fn objects_of(
        &self,
        page: PaginatedListResult,
        prefix: &str,
        after: Option<&str>,
    ) -> Result<Page, Failure> {
        let order = self.order.get().copied();
        // With versioning on, SeaweedFS repeats the key that it was to start after. If that key is
        // all of a page and more follow, the store may not have resumed at all.
        let repeated = after.filter(|_| page.result.objects.len() > 1 || page.page_token.is_none());
        let mut listed: Vec<Listed> = Vec::new();
        for object in page.result.objects {
            let key = raw_keys::reveal(&object.location);
            let is_exact = key != object.location.as_ref();
            let Some(key) = key.strip_prefix(&self.root).filter(|key| key.starts_with(prefix))
            else {
                return Err(Failure::Transient("it sent the listing of another folder".to_owned()));
            };
            if Some(key) == repeated || order == Some(Order::FromTheStart) && Some(key) <= after {
                continue;
            }
            // Consoles mark folders with empty objects. Azure's come without their slash.
            let previous = listed.last().map(|last| &*last.key).or(after).unwrap_or(prefix);
            if object.size > 0 || is_plain_key(key) && (is_exact || key > previous) {
                let (key, bytes) = (key.to_owned(), object.size);
                listed.push(Listed { key, bytes, modified: time(&object) });
            }
        }
        Ok((listed, page.page_token.filter(|token| !token.is_empty())))
    }
}

//! Whose a request is, and the tokens that it is given for its queries and its handles.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::HeaderMap;
use ledgerline::grants::Right;
use ledgerline::{Error, TableId, Time, Version};
use ledgerline_access::{Claims, Rejection, unverified_subject};
use ledgerline_serve::bearer;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};

use super::Users;
use crate::Catalog;
use crate::client::{Client, Handle, Query};
use crate::failure::{Failure, Result, invalid};

/// Who has sent a request, and what has been done for it.
#[derive(Default)]
pub struct Caller {
    /// None for a shared token, which no grant binds.
    pub(super) user: Option<User>,
    shared_token: Option<&'static str>,
    /// Whether it asks for a change.
    pub(super) writes: bool,
    pub(super) deeds: Mutex<Deeds>,
}

pub struct User {
    pub name: Arc<str>,
    /// The engine whose word it is, which must still have the right to give that.
    pub actor: Option<Arc<str>>,
    /// The token of a handle serves only its table.
    pub only: Option<TableId>,
    /// When the token of a query or a handle ends. None that it leads to lasts longer.
    session_ends: Option<Time>,
}

/// What the audit log says of a request, beside its path and its status.
#[derive(Default, Serialize)]
pub struct Deeds {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub checks: Vec<Check>,
    /// Those that the body of a change names.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
    /// The name that it has given to a table or a view.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub named: Option<String>,
    /// The one that it was shown, or has made of its one table.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<Version>,
    /// Those that it has made, by the names of their tables.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub versions: BTreeMap<String, Version>,
    /// The id of the key that was lent, by which the store's own log can be joined to this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lent: Option<String>,
}

#[derive(PartialEq, Serialize)]
pub struct Check {
    pub right: &'static str,
    /// The name of a table, a view, a namespace or a user.
    pub on: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    pub granted: bool,
}

impl Caller {
    /// None for a shared token.
    pub fn name(&self) -> Option<&str> {
        self.user.as_ref().map(|it| &*it.name)
    }

    /// The request has made this version of a table.
    pub fn note_saved(&self, table: &str, version: Version) {
        let mut deeds = self.deeds.lock();
        deeds.versions.insert(table.to_owned(), version);
        deeds.version = (deeds.versions.len() == 1).then_some(version);
    }

    pub(super) fn note(&self, right: Right, on: &str, id: Option<TableId>, granted: bool) {
        let check =
            Check { right: right.name(), on: on.into(), id: id.map(|it| it.to_string()), granted };
        let checks = &mut self.deeds.lock().checks;
        if !checks.contains(&check) {
            checks.push(check);
        }
    }

    pub(super) fn account(&self) -> Value {
        let mut account = json!(*self.deeds.lock());
        match &self.user {
            Some(user) => {
                account["user"] = json!(user.name);
                user.actor.iter().for_each(|actor| account["actor"] = json!(actor));
            }
            None => account["shared_token"] = self.shared_token.into(),
        }
        account
    }
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Invalid(why) => Self::BadToken(why),
            Rejection::Unavailable(why) => {
                Error::Unavailable(format!("the issuer's keys cannot be read: {why}")).into()
            }
        }
    }
}

impl Catalog {
    /// Leaves the names of a query and a handle in the headers. A user's count only if they are signed.
    pub(super) async fn identify(&self, request: &mut Request, writes: bool) -> Result<Caller> {
        Client::split_token(request.headers_mut());
        if let shared_token @ Some(_) = self.access.tokens.admit(request, writes)? {
            return Ok(Caller { shared_token, writes, ..Caller::default() });
        }
        let headers = request.headers_mut();
        let (users, token) =
            self.access.users.as_ref().zip(bearer(headers)).ok_or(Failure::NoToken)?;
        if Client::has_names(headers) {
            return Err(Failure::BadToken(
                "it names a query or a handle, and that is not signed".into(),
            ));
        }
        let claims =
            match (users.signer.verify(token, self.lake.logs().objects().now()), &users.issuer) {
                (Some(claims), _) => claims?,
                (None, Some(issuer)) => {
                    Claims { user: issuer.user_of(token).await?, ..Claims::default() }
                }
                (None, None) => return Err(Failure::NoToken),
            };
        Client::name(headers, &claims.user, claims.query.as_deref(), claims.handle.as_deref());
        let user = User {
            name: claims.user.into(),
            actor: claims.actor.map(Arc::from),
            only: Handle::of(headers).map(|it| it.table),
            session_ends: (claims.query.is_some() || claims.handle.is_some())
                .then_some(claims.expires),
        };
        Ok(Caller { user: Some(user), writes, ..Caller::default() })
    }

    pub(super) fn user(&self) -> Option<(&Users, &User)> {
        self.access.users.as_ref().zip(self.caller.user.as_ref())
    }

    fn session_end(&self, users: &Users, user: &User) -> Time {
        user.session_ends.unwrap_or(self.lake.logs().objects().now() + users.session_lifetime)
    }

    /// The token for all of a handle's later requests.
    pub(super) fn token_of_handle(&self, handle: Handle, headers: &HeaderMap) -> Option<String> {
        let Some((users, user)) = self.user() else { return handle.token(headers) };
        Some(users.signer.sign(&Claims {
            user: user.name.to_string(),
            actor: user.actor.as_deref().map(str::to_owned),
            expires: self.session_end(users, user),
            query: Query::of(headers).map(Query::name),
            handle: Some(handle.name()),
        }))
    }

    /// The token for a new query of the user that a JWT names. Trino signs none, so it is the
    /// caller's word. A shared token stays what it is, whoever is named.
    pub async fn token_of_query(
        &self,
        subject: &str,
        headers: &HeaderMap,
    ) -> Result<Option<String>> {
        let Some((users, caller)) = self.user() else {
            return Ok(self.begin_query().await?.token(headers));
        };
        if caller.session_ends.is_some() {
            return Err(Failure::Forbidden(
                "the token of a query or a table begins no query".into(),
            ));
        }
        let user = unverified_subject(subject).ok_or_else(|| invalid("the JWT names no user"))?;
        let actor = (*user != *caller.name).then(|| caller.name.to_string());
        if actor.is_some() {
            self.require_to_act_for(&user).await?;
        }
        let (query, expires) = (self.begin_query().await?.name(), self.session_end(users, caller));
        let claims = Claims { user, actor, expires, query: Some(query), handle: None };
        Ok(Some(users.signer.sign(&claims)))
    }
}

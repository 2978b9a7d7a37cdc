"""Who may do what through the Iceberg catalog."""

from __future__ import annotations

import json
from abc import abstractmethod
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from typing import Literal, TypeAlias

from . import _convert, _native
from ._interrupts import names_commits

Right: TypeAlias = Literal["read", "write", "create", "manage", "impersonate"]
Names: TypeAlias = str | Iterable[str]


@dataclass(frozen=True, slots=True)
class Grant:
    """A right, or a place in a group."""

    grantee_type: Literal["user", "group"]
    grantee: str
    privilege: Right | Literal["member"]
    object_type: Literal["lake", "namespace", "table", "group"]
    object: str | None
    """Its name today, or the id of a table that has been dropped. None for the lake."""


@dataclass(frozen=True, slots=True)
class GrantChange:
    """A grant that was made or revoked."""

    timestamp: datetime
    operation: Literal["grant", "revoke"]
    user: str | None
    """Who did it, by their own account. None if its table was dropped."""
    host: str | None
    grant: Grant


@names_commits
class Granting:
    """The part of `Lake` that is about grants. They bind only those with no key to the bucket."""

    @property
    @abstractmethod
    def _handle(self) -> _native.Lake: ...

    def grant(
        self,
        rights: Right | Iterable[Right],
        *,
        tables: Names = (),
        namespaces: Names = (),
        whole_lake: bool = False,
        users: Names = (),
        groups: Names = (),
    ) -> None:
        """Gives users and groups some rights on tables, namespaces or the lake, all at once.

        A grant on a table follows it through a rename, and ends when it is dropped.
        """
        on = _convert.names(tables), _convert.names(namespaces), whole_lake
        to = _convert.names(users), _convert.names(groups)
        self._handle.set_rights(_convert.names(rights), on, to, False)

    def revoke(
        self,
        rights: Right | Iterable[Right],
        *,
        tables: Names = (),
        namespaces: Names = (),
        whole_lake: bool = False,
        users: Names = (),
        groups: Names = (),
    ) -> None:
        """Undoes such grants. If one does not stand, it raises `NotFoundError` and undoes none.

        Once it returns, no catalog goes by them. Lent keys last until they expire.
        """
        on = _convert.names(tables), _convert.names(namespaces), whole_lake
        to = _convert.names(users), _convert.names(groups)
        self._handle.set_rights(_convert.names(rights), on, to, True)

    def add_members(self, group: str, users: Names) -> None:
        """Puts users in a group, which needs no creating."""
        self._handle.set_members(group, _convert.names(users), False)

    def remove_members(self, group: str, users: Names) -> None:
        """Takes users out of a group, as `revoke` takes a right."""
        self._handle.set_members(group, _convert.names(users), True)

    def grants(self) -> list[Grant]:
        """All the rights and memberships, by grantee."""
        return [Grant(**it) for it in json.loads(self._handle.grants())]

    def grant_history(self) -> list[GrantChange]:
        """The last 1,024 changes of grants, newest first."""
        return [
            GrantChange(
                _convert.time(it.pop("timestamp")),
                it.pop("operation"),
                it.pop("user"),
                it.pop("host"),
                Grant(**it),
            )
            for it in json.loads(self._handle.grant_history())
        ]

    def confirm_grants(self) -> None:
        """Puts the grants in force in a backup or a copy, or after a repair of the lake log.

        There they are suspended, since a revocation may be missing. This takes a backup over.
        """
        self._handle.confirm_grants()

"""The exception of this package, and its relation to those of redis-py."""

from enum import StrEnum

import redis.exceptions


class ErrorCode(StrEnum):
    """The prefixes of docs/commands.md. A write can have been applied only after INDETERMINATE."""

    ERR = "ERR"
    UNAVAILABLE = "UNAVAILABLE"
    OVERLOADED = "OVERLOADED"
    FULL = "FULL"
    REJECTED = "REJECTED"
    EXPIRED = "EXPIRED"
    INDETERMINATE = "INDETERMINATE"
    NOAUTH = "NOAUTH"
    WRONGPASS = "WRONGPASS"
    NOPERM = "NOPERM"


class Error(Exception):
    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code} {self.message}"


def convert_error_reply(error: redis.RedisError) -> Error:
    """Restores the prefix of an error reply, which redis-py removes if it knows it."""
    prefix, _, message = str(error).partition(" ")
    if prefix in ErrorCode.__members__:
        return Error(ErrorCode(prefix), message)
    if isinstance(error, redis.exceptions.NoPermissionError):
        return Error(ErrorCode.NOPERM, str(error))
    if isinstance(error, redis.AuthenticationError):
        has_password = "password" in str(error)
        return Error(ErrorCode.WRONGPASS if has_password else ErrorCode.NOAUTH, str(error))
    return Error(ErrorCode.ERR, str(error))

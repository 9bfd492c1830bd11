"""The exceptions of the package."""

from cutline.v1 import cutline_pb2 as api


class CutlineError(Exception):
    """The base of all exceptions of a call. A write had no effect unless the class is OutcomeUnknownError."""

    def __init__(self, message: str, detail: api.Error | None = None) -> None:
        super().__init__(message)
        self.detail = detail or api.Error()
        """The error of the proxy or the node, with its exact code. It is empty if neither has answered."""


class RefusedError(CutlineError):
    """The proxy or the cluster was unavailable, overloaded or full. The request did not and will not take effect."""


class OutcomeUnknownError(CutlineError):
    """The write may have taken effect, or still may."""


class ConditionFailedError(CutlineError):
    """A condition, a bound of an increment or a fencing token did not hold."""


class NotFoundError(CutlineError):
    """The key, the lease or the pin does not exist."""


class InvalidRequestError(CutlineError):
    """The request is malformed, or exceeds a limit."""


class ExpiredError(CutlineError):
    """The cut, the time or the resume token is no longer retained."""


class PermissionDeniedError(CutlineError):
    """The principal of the proxy lacks a grant."""


class UnauthenticatedError(CutlineError):
    """The nodes have rejected the certificate of the proxy, or the proxy has rejected theirs."""


class InternalError(CutlineError):
    """A read has failed because of a fault in the proxy or a node."""


class NoResponseError(Exception):
    """An attempt has ended without an answer of the proxy, which may still have received the request."""


_ERROR_CLASSES: dict[int, type[CutlineError]] = {
    api.ERROR_CODE_INVALID: InvalidRequestError,
    api.ERROR_CODE_NOT_FOUND: NotFoundError,
    api.ERROR_CODE_CONDITION_FAILED: ConditionFailedError,
    api.ERROR_CODE_UNAVAILABLE: RefusedError,
    api.ERROR_CODE_OVERLOADED: RefusedError,
    api.ERROR_CODE_NO_SPACE: RefusedError,
    api.ERROR_CODE_OUTCOME_UNKNOWN: OutcomeUnknownError,
    api.ERROR_CODE_EXPIRED: ExpiredError,
    api.ERROR_CODE_UNAUTHENTICATED: UnauthenticatedError,
    api.ERROR_CODE_PERMISSION_DENIED: PermissionDeniedError,
}


def convert_error(detail: api.Error) -> CutlineError:
    """Return the exception for the code of detail."""
    return _ERROR_CLASSES.get(detail.code, InternalError)(detail.message, detail)

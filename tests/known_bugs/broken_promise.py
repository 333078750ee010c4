"""The one failure that a test of a known bug is expected to have."""


class BrokenPromiseError(AssertionError):
    """The product broke a documented promise. Any other exception fails the test."""


def check_promise(is_kept, message):
    """Raises BrokenPromiseError with `message` unless `is_kept`."""
    if not is_kept:
        raise BrokenPromiseError(message)

"""A second opinion on the promises, written from their wording. It shares nothing with
`kvod check`, so that the two do not have the same blind spots."""

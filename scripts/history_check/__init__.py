"""The recorder and the checker of scripts/check-history. They share no code with the server."""

/**
 * A node's certificate, trusted authorities and users, which {@code NodeSecurity} reloads when
 * their files change. docs/operating/security.md states the trust model.
 *
 * <p>No exception or log message of this package quotes the content of a key or users file. Public
 * classes are thread-safe.
 */
@NullMarked
package io.headwater.security;

import org.jspecify.annotations.NullMarked;

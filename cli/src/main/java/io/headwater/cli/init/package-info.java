/**
 * The {@code init} command, which generates a deployment's configuration, certificates and
 * credentials. It contacts no host. Repeating it keeps every key and password that exists.
 */
@NullMarked
package io.headwater.cli.init;

import org.jspecify.annotations.NullMarked;

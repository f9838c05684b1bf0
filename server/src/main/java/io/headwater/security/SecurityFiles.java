package io.headwater.security;

import java.nio.file.Path;

/**
 * The files of the {@code [security]} table.
 *
 * @param authorityFile the PEM certificates of the authorities that other nodes must chain to
 * @param certificateFile this node's PEM certificate, followed by any intermediate certificates
 * @param keyFile its unencrypted PKCS #8 PEM key
 * @param usersFile see {@link Users}
 */
public record SecurityFiles(
    Path authorityFile, Path certificateFile, Path keyFile, Path usersFile) {}

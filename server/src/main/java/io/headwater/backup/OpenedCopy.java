package io.headwater.backup;

import io.headwater.replication.backup.BackupDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a {@link CopyRequest}.
 *
 * @param finished whether the replica already has the files of a restore, so that no step follows
 * @param relayCause null if the node uses the backup directory itself, and otherwise why it does
 *     not
 * @param resumeToken in a restore, the files that the replica has; empty in a backup
 * @param descriptor null in a restore
 */
public record OpenedCopy(
    long sessionId,
    boolean finished,
    @Nullable String relayCause,
    byte[] resumeToken,
    @Nullable BackupDescriptor descriptor) {}

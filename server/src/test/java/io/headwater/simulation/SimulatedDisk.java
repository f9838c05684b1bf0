package io.headwater.simulation;

import io.headwater.wal.Disk;
import io.headwater.wal.DiskAccessException;
import io.headwater.wal.DiskFullException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * A directory in memory with a page cache. A process crash leaves it as it is; {@link #losePower}
 * loses or tears what was not synced. Keep one instance across a node's restarts, or {@link #copy}
 * it and later restart from the copy to roll the disk back.
 */
public final class SimulatedDisk implements Disk {
  private static final int SECTOR_BYTES = 64;

  private record Write(int position, byte[] data) {}

  private TreeMap<String, Inode> files = new TreeMap<>();

  /** The synced directory, then its state after each later change. */
  private final List<TreeMap<String, Inode>> directoryVersions =
      new ArrayList<>(List.of(new TreeMap<>()));

  private long writtenBytes;
  private boolean full;
  private long freeBytes = 1L << 40;
  private boolean syncFailing;
  private boolean readFailing;
  private BiConsumer<String, String> accessHook = (_, _) -> {};
  private Runnable syncHook = () -> {};

  /** Keeps a random subset of the unsynced sectors and a prefix of the directory changes. */
  public void losePower(RandomGenerator random) {
    files = new TreeMap<>(directoryVersions.get(random.nextInt(directoryVersions.size())));
    files.values().forEach(inode -> inode.losePower(random));
    syncDirectory();
  }

  /** Returns an independent, fully synced copy of the current contents. */
  public SimulatedDisk copy() {
    var copy = new SimulatedDisk();
    files.forEach(
        (name, inode) -> {
          try (File file = copy.openOrCreateFile(name)) {
            file.write(0, inode.cached.bytes, inode.cached.size);
            file.sync();
          }
        });
    copy.syncDirectory();
    return copy;
  }

  /** Inverts one byte of the file {@code name}. */
  public void corruptByte(String name, int position) {
    Inode inode = findInode(name);
    inode.sync();
    inode.cached.bytes[position] ^= (byte) 0xFF;
    inode.durable.bytes[position] ^= (byte) 0xFF;
  }

  public void truncateFile(String name, int size) {
    Inode inode = findInode(name);
    inode.sync();
    inode.cached.truncate(size);
    inode.durable.truncate(size);
  }

  /** Sets the reported free space, which limits no write. */
  public void setFreeBytes(long freeBytes) {
    this.freeBytes = freeBytes;
  }

  /** While {@code full}, there is no free space, and writes that extend a file fail. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /**
   * As on Linux, the writes of a failed sync stay in the cache, and no later sync includes them.
   */
  public void setSyncFailing(boolean syncFailing) {
    this.syncFailing = syncFailing;
  }

  public void setReadFailing(boolean readFailing) {
    this.readFailing = readFailing;
  }

  /** Runs {@code hook} before each sync of a file; it can throw to crash between write and sync. */
  public void setSyncHook(Runnable hook) {
    syncHook = hook;
  }

  /**
   * Runs {@code hook}, which can throw, before each "open", "read", "write" and "delete", with the
   * name under which the file was opened. The directory's name is ".".
   */
  public void setAccessHook(BiConsumer<String, String> hook) {
    accessHook = hook;
  }

  /** Makes reads of {@code fileName} fail with EIO, or of no file if it is null. */
  public void setUnreadableFile(String fileName) {
    setAccessHook(
        (operation, name) -> {
          if (operation.equals("read") && name.equals(fileName)) {
            throw new DiskAccessException("cannot read " + name, new IOException(), true);
          }
        });
  }

  public int getFileSize(String name) {
    return findInode(name).cached.size;
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(inode -> inode.cached.size).sum();
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File openFile(String name) {
    accessHook.accept("open", name);
    return findInode(name).open(this, name);
  }

  @Override
  public File openOrCreateFile(String name) {
    if (!files.containsKey(name)) {
      files.put(name, new Inode());
      recordDirectoryChange();
    }
    return openFile(name);
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    files.put(targetName, findInode(sourceName));
    files.remove(sourceName);
    recordDirectoryChange();
  }

  @Override
  public void deleteFile(String name) {
    accessHook.accept("delete", name);
    files.remove(name);
    recordDirectoryChange();
  }

  @Override
  public void syncDirectory() {
    accessHook.accept("open", ".");
    directoryVersions.clear();
    recordDirectoryChange();
  }

  @Override
  public long getFreeBytes() {
    return full ? 0 : freeBytes;
  }

  private void recordDirectoryChange() {
    directoryVersions.add(new TreeMap<>(files));
  }

  private Inode findInode(String name) {
    Inode inode = files.get(name);
    if (inode == null) {
      throw new UncheckedIOException(new FileNotFoundException(name));
    }
    return inode;
  }

  private static final class Contents {
    byte[] bytes = new byte[0];
    int size;

    void write(int position, byte[] source, int offset, int length) {
      size = Math.max(size, position + length);
      if (size > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
      }
      System.arraycopy(source, offset, bytes, position, length);
    }

    void truncate(int newSize) {
      bytes = Arrays.copyOf(bytes, newSize);
      size = newSize;
    }
  }

  private static final class Inode {
    final Contents cached = new Contents();
    final Contents durable = new Contents();
    final List<Write> unsyncedWrites = new ArrayList<>();

    void sync() {
      for (Write write : unsyncedWrites) {
        durable.write(write.position(), write.data(), 0, write.data().length);
      }
      unsyncedWrites.clear();
    }

    void losePower(RandomGenerator random) {
      double survivalProbability = random.nextInt(4) / 3.0;
      for (Write write : unsyncedWrites) {
        for (int offset = 0; offset < write.data().length; offset += SECTOR_BYTES) {
          if (random.nextDouble() < survivalProbability) {
            int length = Math.min(SECTOR_BYTES, write.data().length - offset);
            durable.write(write.position() + offset, write.data(), offset, length);
          }
        }
      }
      unsyncedWrites.clear();
      cached.truncate(0);
      cached.write(0, durable.bytes, 0, durable.size);
    }

    File open(SimulatedDisk disk, String name) {
      return new File() {
        @Override
        public long getSize() {
          return cached.size;
        }

        @Override
        public boolean read(long position, byte[] target) {
          disk.accessHook.accept("read", name);
          if (disk.readFailing) {
            throw new UncheckedIOException(new IOException("simulated read failure"));
          }
          if (position + target.length > cached.size) {
            return false;
          }
          System.arraycopy(cached.bytes, (int) position, target, 0, target.length);
          return true;
        }

        @Override
        public void write(long position, byte[] source, int length) {
          disk.accessHook.accept("write", name);
          if (disk.full && position + length > cached.size) {
            throw new DiskFullException("simulated disk is full");
          }
          disk.writtenBytes += length;
          cached.write((int) position, source, 0, length);
          unsyncedWrites.add(new Write((int) position, Arrays.copyOf(source, length)));
        }

        @Override
        public void sync() {
          disk.syncHook.run();
          if (disk.syncFailing) {
            unsyncedWrites.clear();
            throw new UncheckedIOException(new IOException("simulated fsync failure"));
          }
          Inode.this.sync();
        }

        @Override
        public void close() {}
      };
    }
  }
}

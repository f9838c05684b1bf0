package io.headwater.wal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.headwater.runtime.DurableFiles;
import io.headwater.runtime.LibcFunction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** A {@link Disk} in a directory of the file system. */
public final class FileDisk implements Disk {
  /** The JDK copies each transfer through a cached direct buffer of the same size. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private static final int EIO = 5;
  private static final int ENFILE = 23;
  private static final int EMFILE = 24;
  private static final int ENOSPC = 28;
  static final int EROFS = 30;
  private static final int EDQUOT = System.getProperty("os.name").equals("Linux") ? 122 : 69;
  private static final LibcFunction STRERROR =
      new LibcFunction(
          "strerror", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT));

  private final Path directory;

  /** Creates {@code directory} and its missing parents durably. */
  public FileDisk(Path directory) {
    this.directory = directory.toAbsolutePath();
    try {
      DurableFiles.createDirectories(this.directory);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot create directory " + this.directory, exception);
    }
  }

  @Override
  public List<String> listFiles() {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> String.valueOf(path.getFileName())).sorted().toList();
    } catch (IOException exception) {
      throw translateFailure("list", directory, exception);
    }
  }

  @Override
  public File openFile(String name) {
    return openChannel(directory.resolve(name), READ, WRITE);
  }

  @Override
  public File openOrCreateFile(String name) {
    return openChannel(directory.resolve(name), READ, WRITE, CREATE);
  }

  private static ChannelFile openChannel(Path path, OpenOption... options) {
    try {
      return new ChannelFile(path, FileChannel.open(path, options));
    } catch (IOException exception) {
      throw translateFailure("open", path, exception);
    }
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    Path source = directory.resolve(sourceName);
    try {
      Files.move(source, directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw translateFailure("rename", source, exception);
    }
  }

  @Override
  public void deleteFile(String name) {
    try {
      Files.deleteIfExists(directory.resolve(name));
    } catch (IOException exception) {
      throw translateFailure("delete", directory.resolve(name), exception);
    }
  }

  @Override
  public void syncDirectory() {
    try {
      DurableFiles.syncDirectory(directory);
    } catch (FileSystemException exception) {
      // Only opening the directory throws this, and that may be repeated.
      throw translateFailure("open", directory, exception);
    } catch (IOException exception) {
      throw new UncheckedIOException("fsync of directory " + directory + " failed", exception);
    }
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  /**
   * Returns whether {@code message} reports a full disk or an exceeded quota. The JDK exposes an
   * error number only as the C library's text for it, which depends on the process's locale.
   */
  public static boolean isDiskFull(String message) {
    return message.contains(describeError(ENOSPC)) || message.contains(describeError(EDQUOT));
  }

  /** Returns whether {@code message} reports {@code EIO}; see {@link #isDiskFull}. */
  public static boolean isDeviceError(String message) {
    return message.contains(describeError(EIO));
  }

  @SuppressWarnings("restricted")
  static String describeError(int errorNumber) {
    MemorySegment text =
        ((MemorySegment) STRERROR.callFunction(errorNumber)).reinterpret(Integer.MAX_VALUE);
    // getString supports only the standard charsets, and ISO 8859-1 preserves the bytes.
    return new String(
        text.getString(0, ISO_8859_1).getBytes(ISO_8859_1),
        Charset.forName(System.getProperty("sun.jnu.encoding")));
  }

  static RuntimeException translateFailure(String operation, Path path, IOException cause) {
    String reason = String.valueOf(cause.getMessage());
    String message = "cannot %s %s: %s".formatted(operation, path, reason);
    // A file system may become read-only after an error of its device.
    boolean deviceError = isDeviceError(reason) || reason.contains(describeError(EROFS));
    if (deviceError
        || reason.contains(describeError(EMFILE))
        || reason.contains(describeError(ENFILE))) {
      return new DiskAccessException(message, cause, deviceError);
    }
    return isDiskFull(reason)
        ? new DiskFullException(message)
        : new UncheckedIOException(message, cause);
  }

  private record ChannelFile(Path path, FileChannel channel) implements File {
    @Override
    public long getSize() {
      try {
        return channel.size();
      } catch (IOException exception) {
        throw translateFailure("stat", path, exception);
      }
    }

    @Override
    public boolean read(long position, byte[] target) {
      try {
        for (int offset = 0; offset < target.length; ) {
          int count = channel.read(wrapSlice(target, offset, target.length), position + offset);
          if (count < 0) {
            return false;
          }
          offset += count;
        }
        return true;
      } catch (IOException exception) {
        throw translateFailure("read", path, exception);
      }
    }

    @Override
    public void write(long position, byte[] source, int length) {
      try {
        for (int offset = 0; offset < length; ) {
          offset += channel.write(wrapSlice(source, offset, length), position + offset);
        }
      } catch (IOException exception) {
        throw translateFailure("write", path, exception);
      }
    }

    private static ByteBuffer wrapSlice(byte[] array, int offset, int end) {
      return ByteBuffer.wrap(array, offset, Math.min(end - offset, MAX_TRANSFER_BYTES));
    }

    @Override
    public void sync() {
      try {
        channel.force(false);
      } catch (IOException exception) {
        throw new UncheckedIOException("fdatasync of " + path + " failed", exception);
      }
    }

    @Override
    public void close() {
      try {
        channel.close();
      } catch (IOException exception) {
        throw new UncheckedIOException("cannot close " + path, exception);
      }
    }
  }
}

package io.headwater.storage.rocks;

import io.headwater.binary.ByteWriter;
import io.headwater.runtime.DurableFiles;
import io.headwater.storage.rocks.RocksFileExporter.FileEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/** Collects the files of one database in a directory, each named after its fingerprint. */
final class RocksImporter extends RocksFileImporter {
  RocksImporter(Path directory) {
    super(directory, "partial");
  }

  /** Returns the fingerprints of the complete files. */
  byte[] createResumeToken() {
    var token = new ByteWriter();
    for (String name : RocksFiles.listNames(directory)) {
      if (name.matches("\\p{XDigit}{16}")) {
        token.writeLong(HexFormat.fromHexDigitsToLong(name));
      }
    }
    return token.toByteArray();
  }

  /** Creates the directory {@code target} with the imported database. */
  void linkDatabase(Path target) throws IOException {
    List<FileEntry> files = getCompleteFiles();
    Files.createDirectory(target);
    for (FileEntry file : files) {
      Files.createLink(target.resolve(file.name()), directory.resolve(getStoredName(file)));
    }
    DurableFiles.syncDirectory(target);
  }

  @Override
  protected void prepareDirectory(List<FileEntry> listedFiles) throws IOException {
    DurableFiles.createDirectories(directory);
    List<String> obsoleteNames = RocksFiles.listNames(directory);
    listedFiles.stream()
        .filter(FileEntry::omitted)
        .map(RocksImporter::getStoredName)
        .forEach(obsoleteNames::remove);
    RocksFiles.deleteFiles(directory, obsoleteNames);
  }

  @Override
  protected String finishFile(FileEntry file) {
    return getStoredName(file);
  }

  private static String getStoredName(FileEntry file) {
    return HexFormat.of().toHexDigits(file.fingerprint());
  }
}

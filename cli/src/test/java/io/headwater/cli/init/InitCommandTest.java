package io.headwater.cli.init;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.headwater.cli.init.CertificateAuthority.CertifiedKey;
import io.headwater.cli.system.CommandResult;
import io.headwater.client.Credentials;
import io.headwater.config.NodeConfig;
import io.headwater.security.NodeSecurity;
import io.headwater.security.PemFiles;
import io.headwater.security.SecurityFileException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the generated files. No test here resolves or contacts the hosts that it names. */
class InitCommandTest {
  private static final String[] SITES = {
    "--site=east=e1.invalid@z1,e2.invalid@z2,e3.invalid:8000@z3", "--site=west=127.0.0.1,[::1]"
  };

  @TempDir private static Path templateDirectory;
  private static CommandResult creation;

  @TempDir private Path temporaryDirectory;
  private Path directory;

  @BeforeAll
  static void createDeployment() {
    creation =
        CommandResult.runCommand(
            List.of(
                "init", "--dir=" + templateDirectory.resolve("deployment"), SITES[0], SITES[1]));
    creation.assertSuccess();
  }

  /** Copying needs no fsync, which takes most of the time of {@code init}. */
  @BeforeEach
  void copyDeployment() throws IOException {
    directory = temporaryDirectory.resolve("deployment");
    try (Stream<Path> paths = Files.walk(templateDirectory.resolve("deployment"))) {
      for (Path path : paths.toList()) {
        Files.copy(
            path,
            temporaryDirectory.resolve(templateDirectory.relativize(path)),
            StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  @Test
  void everyNodeCanLoadItsFiles() {
    for (String name : List.of("east-1", "east-2", "east-3", "west-1", "west-2")) {
      assertThat(loadSecurity(name).getUsers().getUsers()).hasSize(4);
      assertThat(loadConfig(name).replication().initialSource()).isEqualTo("east");
    }
    assertThat(loadConfig("east-1").cluster().nodes().getLast().zone()).isEqualTo("z3");
    assertThat(loadConfig("west-2").replication().sites().getFirst().linkAddresses())
        .map(Object::toString)
        .containsExactly("e1.invalid:7003", "e2.invalid:7003", "e3.invalid:8003");
  }

  @Test
  void filesArePrivateAndOnlyTheCredentialsFileHasThePassword() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .endsWith("------");
      }
    }
    Path file = directory.resolve("credentials/admin.toml");
    Credentials credentials = Credentials.loadCredentials(file);
    Map<Path, String> otherFiles = readFiles();
    otherFiles.remove(file);
    assertThat(otherFiles + creation.toString() + credentials)
        .doesNotContain(credentials.password());
  }

  @Test
  void repeatingTheCommandChangesNothing() throws IOException {
    Map<Path, String> expected = readFiles();

    assertThat(runInit(SITES).output()).startsWith("No node's files changed.");
    assertThat(readFiles()).isEqualTo(expected);
  }

  /** Bug 490: the manual's steps to create a site again without a removed node. */
  @Test
  void inventoryWithoutARemovedNodeListsTheCurrentNodesAndRepeatsNoName() throws IOException {
    runInit("--site=east=e4.invalid").assertSuccess();
    var mapper = new ObjectMapper();
    File inventoryFile = directory.resolve("deployment.json").toFile();
    JsonNode inventory = mapper.readTree(inventoryFile);
    ((ArrayNode) inventory.at("/sites/0/nodes")).remove(2);
    mapper.writeValue(inventoryFile, inventory);

    runInit("--site=east=e5.invalid").assertSuccess();

    assertThat(loadConfig("east-4").node().id()).isEmpty();
    assertThat(loadConfig("east-5").cluster().nodes())
        .map(node -> node.name())
        .containsExactly("east-1", "east-2", "east-4", "east-5");
  }

  @Test
  void addedNodesAndSitesShareTheAuthorityAndChangeNoSecret() throws IOException {
    Map<Path, String> secrets = readFiles();
    secrets
        .keySet()
        .removeIf(file -> file.endsWith("node.toml") || file.endsWith("deployment.json"));

    runInit("--site=east=e4.invalid,e5.invalid", "--site=north=n1.invalid").assertSuccess();

    assertThat(readFiles()).containsAllEntriesOf(secrets);
    for (String name : List.of("east-5", "north-1")) {
      assertThat(getNodeFile(name, "authority.pem"))
          .hasSameBinaryContentAs(getNodeFile("east-1", "authority.pem"));
      assertThat(loadSecurity(name).hasReloadFailed()).isFalse();
    }
    assertThat(loadConfig("east-5").cluster().replicationFactor()).isEqualTo(3);
    assertThat(getNodeFile("east-5", "node.toml")).content().contains("id = 4");
    assertThat(getNodeFile("east-1", "node.toml")).content().doesNotContain("id = ", "east-5");
    assertThat(loadConfig("west-1").replication().sites())
        .map(NodeConfig.RemoteSite::name)
        .containsExactly("east", "north");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --site=north                      | NAME=HOST
          --site=north=                     | HOST[:PORT][@ZONE]
          --site=north=0.0.0.0              | HOST[:PORT][@ZONE]
          --site=north=n1.invalid:65535     | HOST[:PORT][@ZONE]
          --site=../north=n1.invalid        | expected a name
          --site=north=e1.invalid:7002      | overlap those of node east-1
          --set=node.memroy=1GiB            | unknown key node.memroy
          --set=node.memory=1               | expected a size
          --set=cluster.partition_count=8   | only be set when a deployment is created
          --set=node.memory=200MiB          | needs at least 512MiB
          --set=replication.synchronous_sink_count=2 | the deployment has 1
          --set=replication.synchronous_key_prefixes=["purchase:*"] | is no pattern
          --user=../x=admin                 | name must be
          --user=x=root                     | role must be one of
          --remove-user=admin               | role admin
          --remove-user=x                   | is not one of
          """)
  void invalidOptionChangesNoFile(String option, String cause) throws IOException {
    Map<Path, String> expected = readFiles();

    runInit("--renew-certificates", option).assertError(2, cause);

    assertThat(readFiles()).isEqualTo(expected);
  }

  @Test
  void filesMayHaveAByteOrderMarkCrlfAndTrailingSpaces() throws IOException {
    for (Map.Entry<Path, String> file : readFiles().entrySet()) {
      Files.writeString(file.getKey(), "\uFEFF" + file.getValue().replace("\n", " \r\n"));
    }

    assertThat(loadSecurity("east-1").getUsers().getUsers()).hasSize(4);
    assertThat(Credentials.loadCredentials(directory.resolve("credentials/admin.toml")).userName())
        .isEqualTo("admin");
    runInit("--site=north=n1.invalid").assertSuccess();
  }

  @Test
  void refusesADirectoryWithOtherFiles() {
    CommandResult.runCommand(List.of("init", "--dir=" + temporaryDirectory, SITES[0]))
        .assertError(1, "is not empty");
  }

  @Test
  void missingAuthorityKeyIsNotRegeneratedAndOnlyPreventsIssuing() throws IOException {
    Files.delete(directory.resolve("authority-key.pem"));

    runInit("--user=analyst=read-only").assertSuccess();
    Map<Path, String> expected = readFiles();
    runInit("--site=north=n1.invalid").assertError(1, "authority-key.pem");
    assertThat(readFiles()).isEqualTo(expected);
  }

  @Test
  void nodeRefusesTheCertificateOfAnotherSite() throws IOException {
    for (String fileName : List.of("key.pem", "certificate.pem")) {
      Files.copy(
          getNodeFile("west-1", fileName),
          getNodeFile("east-1", fileName),
          StandardCopyOption.REPLACE_EXISTING);
    }

    assertLoadFails("the certificate is for site west");
  }

  @Test
  void nodeRefusesAnExpiredCertificate() throws Exception {
    X509Certificate certificate =
        PemFiles.readCertificates(directory.resolve("authority.pem")).getFirst();
    var key = PemFiles.readPrivateKey(directory.resolve("authority-key.pem"), certificate);

    installCertificate(
        new CertifiedKey(certificate, key),
        Instant.now().minus(CertificateAuthority.NODE_VALIDITY.plusDays(1)));

    assertLoadFails("--renew-certificates");
  }

  @Test
  void nodeRefusesACertificateOfAnotherAuthority() throws Exception {
    installCertificate(CertificateAuthority.generateAuthority(), Instant.now());

    assertLoadFails("from an authority in");
  }

  @Test
  void filesThatAllUsersCanReadAreRefused() throws IOException {
    Path credentialsFile = directory.resolve("credentials/admin.toml");
    for (Path file : List.of(getNodeFile("east-1", "key.pem"), credentialsFile)) {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    }

    assertLoadFails("chmod o=");
    assertThatThrownBy(() -> Credentials.loadCredentials(credentialsFile))
        .hasMessageContaining("chmod o=");
  }

  @ParameterizedTest
  @CsvSource({"password = hunter2", "password_sha256 = \"hunter2\"", "hunter2 = \"\"", "hunter2"})
  void errorsDoNotQuoteSecrets(String line) throws IOException {
    Path usersFile =
        Files.writeString(
            getNodeFile("east-1", "users.toml"),
            "[[users]]\nname = \"x\"\nrole = \"admin\"\n" + line);

    assertThatThrownBy(() -> loadSecurity("east-1"))
        .hasMessageContaining("users.toml")
        .hasMessageNotContaining("hunter2")
        .hasNoCause();
    assertThatThrownBy(() -> Credentials.loadCredentials(usersFile))
        .hasMessageNotContaining("hunter2")
        .hasNoCause();
  }

  private void installCertificate(CertifiedKey authority, Instant issueTime) throws Exception {
    new PrivateFiles()
        .writeCertifiedKey(
            getNodeFile("east-1", "certificate.pem"),
            getNodeFile("east-1", "key.pem"),
            new CertificateAuthority(authority)
                .issueCertificate("east", "east-1", "e1.invalid", issueTime));
  }

  private void assertLoadFails(String cause) {
    assertThatThrownBy(() -> loadSecurity("east-1"))
        .isInstanceOf(SecurityFileException.class)
        .hasMessageContaining(cause);
  }

  private CommandResult runInit(String... options) {
    List<String> arguments = new ArrayList<>(List.of("init", "--dir=" + directory));
    arguments.addAll(List.of(options));
    return CommandResult.runCommand(arguments);
  }

  private Path getNodeFile(String nodeName, String fileName) {
    return directory.resolve("nodes").resolve(nodeName).resolve(fileName);
  }

  private NodeConfig loadConfig(String nodeName) {
    return NodeConfig.load(getNodeFile(nodeName, "node.toml"));
  }

  private NodeSecurity loadSecurity(String nodeName) {
    NodeConfig config = loadConfig(nodeName);
    return new NodeSecurity(config.security(), config.cluster().site());
  }

  private Map<Path, String> readFiles() throws IOException {
    Map<Path, String> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, Files.readString(file));
      }
    }
    return contents;
  }
}

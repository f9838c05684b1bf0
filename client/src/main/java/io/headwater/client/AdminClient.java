package io.headwater.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client of one node's admin HTTP API. Instances are thread-safe and need no closing.
 * Every failure is an {@link IOException} whose message names the cause.
 */
public final class AdminClient {
  /** The node answered with a status other than 2xx. The message is the node's error text. */
  public static final class RejectedException extends IOException {
    private final int statusCode;

    RejectedException(int statusCode, String message) {
      super(message);
      this.statusCode = statusCode;
    }

    public int getStatusCode() {
      return statusCode;
    }
  }

  /** The connection was established, but no reply arrived. The operation may have taken effect. */
  public static final class ReplyLostException extends IOException {
    ReplyLostException(String message, IOException cause) {
      super(message, cause);
    }
  }

  /** The node answered with a 2xx status and a body that is not JSON. */
  public static final class MalformedReplyException extends IOException {
    MalformedReplyException(String message, IOException cause) {
      super(message, cause);
    }
  }

  private static final Duration DEFAULT_GET_TIMEOUT = Duration.ofSeconds(10);

  /** A lost write of 16 MiB in Base64 exceeds Jackson's default. */
  private static final int MAX_STRING_LENGTH = 32 << 20;

  private static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(MAX_STRING_LENGTH).build())
              .build());

  /** Initialized on first use, because building the client loads the system's certificates. */
  private static final class Plaintext {
    static final HttpClient CLIENT = createClientBuilder().build();
  }

  private final String address;
  private final URI baseUri;
  private final Duration getTimeout;
  private final HttpClient httpClient;
  private final @Nullable Credentials credentials;

  /** Creates a client of the node whose admin address is {@code address} ("host:port"). */
  public AdminClient(String address) {
    this(address, DEFAULT_GET_TIMEOUT);
  }

  /** Creates a client that uses TLS and {@code credentials}, unless they are null. */
  public AdminClient(String address, @Nullable Credentials credentials) {
    this(address, DEFAULT_GET_TIMEOUT, credentials);
  }

  /** Creates a client whose GET requests fail after {@code getTimeout}. */
  public AdminClient(String address, Duration getTimeout) {
    this(address, getTimeout, null);
  }

  public AdminClient(String address, Duration getTimeout, @Nullable Credentials credentials) {
    this.address = address;
    this.baseUri = parseAddress(credentials == null ? "http" : "https", address);
    this.credentials = credentials;
    this.httpClient =
        credentials == null
            ? Plaintext.CLIENT
            : createClientBuilder().sslContext(credentials.createJdkContext()).build();
    this.getTimeout = getTimeout;
  }

  /** Returns a client of the node at {@code otherAddress} with the same credentials. */
  public AdminClient withAddress(String otherAddress) {
    return new AdminClient(otherAddress, getTimeout, credentials);
  }

  /** Returns the output of {@code status --json}. */
  public JsonNode getStatus() throws IOException {
    return getJson("/v1/status");
  }

  /** Returns whether the node answers and knows a serving leader for every partition. */
  public boolean isReady() {
    return isSuccessful("/readyz");
  }

  /** Returns whether the node is ready, and its site accepts writes as the source. */
  public boolean isSourceReady() {
    return isSuccessful("/readyz?role=source");
  }

  private boolean isSuccessful(String path) {
    try {
      getText(path);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the parsed response to {@code GET path}. */
  public JsonNode getJson(String path) throws IOException {
    return parseJson(path, getBytes(path));
  }

  /** Returns the body of the response to {@code GET path}. */
  public String getText(String path) throws IOException {
    return new String(getBytes(path), UTF_8);
  }

  private byte[] getBytes(String path) throws IOException {
    return sendRequest(HttpRequest.newBuilder(baseUri.resolve(path)).timeout(getTimeout));
  }

  /**
   * Runs an operation such as {@code /v1/fullsync}. There is no timeout, because an operation with
   * {@code "wait": true} lasts as long as its transfer.
   *
   * @param options a map or JSON tree of the command's options, with names in snake_case
   */
  public JsonNode postJson(String path, Object options) throws IOException {
    return parseJson(path, sendRequest(createPost(path, options)));
  }

  /** Like {@link #postJson(String, Object)}, but fails after {@code timeout}. */
  public JsonNode postJson(String path, Object options, Duration timeout) throws IOException {
    return parseJson(path, sendRequest(createPost(path, options).timeout(timeout)));
  }

  /** Returns the body of the response to {@code POST path}, or fails after {@code timeout}. */
  public byte[] postBytes(String path, byte[] body, Duration timeout) throws IOException {
    return sendRequest(
        HttpRequest.newBuilder(baseUri.resolve(path))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .timeout(timeout));
  }

  private HttpRequest.Builder createPost(String path, Object options) throws IOException {
    return HttpRequest.newBuilder(baseUri.resolve(path))
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofByteArray(MAPPER.writeValueAsBytes(options)));
  }

  private byte[] sendRequest(HttpRequest.Builder request) throws IOException {
    if (credentials != null) {
      request.header("Authorization", credentials.formatBasicAuthorization());
    }
    HttpResponse<byte[]> response;
    try {
      response = httpClient.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the request to " + address + " was interrupted");
    } catch (IOException e) {
      throw convertTransportError(e);
    }
    if (response.statusCode() / 100 != 2) {
      throw new RejectedException(response.statusCode(), extractError(response));
    }
    return response.body();
  }

  IOException convertTransportError(IOException error) {
    if (error instanceof ConnectException) {
      return new IOException("cannot connect to the admin address " + address, error);
    }
    String message =
        "the request to the admin address " + address + " failed: " + error.getMessage();
    return error instanceof HttpConnectTimeoutException || error instanceof SSLHandshakeException
        ? new IOException(message, error)
        : new ReplyLostException(message, error);
  }

  private String extractError(HttpResponse<byte[]> response) {
    String fallback =
        "%s answered %s with HTTP status %d"
            .formatted(address, response.uri().getPath(), response.statusCode());
    try {
      return MAPPER.readTree(response.body()).path("error").asText(fallback);
    } catch (IOException _) {
      return fallback;
    }
  }

  private JsonNode parseJson(String path, byte[] body) throws IOException {
    try {
      return MAPPER.readTree(body);
    } catch (JsonProcessingException e) {
      throw new MalformedReplyException(
          address + " answered " + path + " with a body that is not JSON", e);
    }
  }

  private static HttpClient.Builder createClientBuilder() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .connectTimeout(Duration.ofSeconds(5));
  }

  private static URI parseAddress(String scheme, String address) {
    String message = "admin address '" + address + "' must have the form HOST:PORT";
    try {
      var uri = new URI(scheme + "://" + address);
      if (uri.getPort() < 1 || uri.getPort() > 65535 || !address.equals(uri.getRawAuthority())) {
        throw new IllegalArgumentException(message);
      }
      return uri;
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(message, e);
    }
  }
}

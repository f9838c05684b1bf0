package io.headwater.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.OperationException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An HTTP response. Every error has the body {@code {"error": "..."}}. */
record AdminResponse(HttpResponseStatus status, String contentType, byte[] body) {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdminResponse.class);

  static AdminResponse createJson(Object value) {
    return new AdminResponse(HttpResponseStatus.OK, "application/json", Json.encodeValue(value));
  }

  static AdminResponse createText(String text) {
    return new AdminResponse(
        HttpResponseStatus.OK, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  static AdminResponse createBinary(byte[] body) {
    return new AdminResponse(HttpResponseStatus.OK, "application/octet-stream", body);
  }

  static AdminResponse createError(HttpResponseStatus status, String message) {
    return new AdminResponse(
        status, "application/json", Json.encodeValue(Map.of("error", message)));
  }

  static AdminResponse describeFailure(Throwable failure) {
    Throwable cause = OperationException.unwrapFailure(failure);
    if (cause instanceof OperationException error) {
      HttpResponseStatus status =
          switch (error.getKind()) {
            case INVALID_REQUEST -> HttpResponseStatus.BAD_REQUEST;
            case REFUSED -> HttpResponseStatus.CONFLICT;
            case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
          };
      return createError(status, String.valueOf(error.getMessage()));
    }
    LOGGER.error("admin request failed", cause);
    return createError(HttpResponseStatus.INTERNAL_SERVER_ERROR, cause.toString());
  }
}

package dev.fenceline.protocol.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Returns one instance for a short string that a document repeats, such as an op or a holder. */
final class TextSharingParser extends JsonParserDelegate {
  /** The latest string of each length. */
  private final @Nullable String[] recentTexts = new String[48];

  TextSharingParser(JsonParser parser) {
    super(parser);
  }

  @Override
  public @Nullable String nextFieldName() throws IOException {
    // The inherited method reads the token and the name in two slower steps.
    return delegate.nextFieldName();
  }

  @Override
  public String getText() throws IOException {
    if (!delegate.hasToken(JsonToken.VALUE_STRING)) {
      return delegate.getText();
    }
    int length = delegate.getTextLength();
    if (length >= recentTexts.length) {
      return delegate.getText();
    }
    String text = recentTexts[length];
    if (text == null || !matchesCurrentText(text)) {
      text = delegate.getText();
      recentTexts[length] = text;
    }
    return text;
  }

  /** Compares from the end, where resource names differ. */
  private boolean matchesCurrentText(String text) throws IOException {
    char[] characters = delegate.getTextCharacters();
    int offset = delegate.getTextOffset();
    int index = text.length() - 1;
    while (index >= 0 && characters[offset + index] == text.charAt(index)) {
      index--;
    }
    return index < 0;
  }
}

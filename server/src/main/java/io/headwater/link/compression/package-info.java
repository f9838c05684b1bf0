/**
 * The compression of the link between sites.
 *
 * <p>A {@code FrameEncoder} or {@code FrameDecoder} belongs to one connection and one thread. Both
 * ends run the same adaptive models, each of which calls those below it:
 *
 * <pre>
 * FrameModel                   packets
 * StatementModel               flags, versions, keys and payloads
 * DeltaModel, ReorderingModel  the edits of a delta; its new order of members
 * ContentModel                 a byte array: text, binary, or zstd through BulkStream
 * TextModel                    splits text into tokens and the ranges between them
 * PhraseModel                  ranges that recur, such as field names
 * SequenceModel, TokenModel    bytes against a template; numbers and identifiers
 * MixingModel, DirectModel     4-bit symbols from three contexts, or from one
 * RangeCoder                   arithmetic coding
 * </pre>
 *
 * <p>A model's state may depend only on values that the coder has returned, never on the arguments
 * that only the encoder has. The output is deterministic. journal/decisions/codec.md has the
 * measurements behind the design.
 */
@NullMarked
package io.headwater.link.compression;

import org.jspecify.annotations.NullMarked;

"""Writes a model of the Llama architecture in llama.cpp's format, for comparisons with Q8_0."""

import gguf

Q8_0 = gguf.GGMLQuantizationType.Q8_0


def write_gguf(path, config, rope_theta, tensors):
    """`tensors` yields (name, values): a float32 vector, or a matrix of Q8_0 blocks."""
    writer = gguf.GGUFWriter(path, "llama")
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    writer.add_rope_freq_base(rope_theta)
    writer.add_vocab_size(config["vocab_size"])
    writer.add_tokenizer_model("none")
    for name, values in tensors:
        writer.add_tensor(name, values, raw_dtype=Q8_0 if values.ndim == 2 else None)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()

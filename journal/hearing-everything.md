# Hearing everything

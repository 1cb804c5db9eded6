# Why weather had become slower
